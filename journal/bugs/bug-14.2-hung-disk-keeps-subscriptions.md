# 14.2 A node with a hung disk keeps its subscriptions

## Found by

Models that tested the relay and its edge.

## Symptom

With the fsync or the backlog reads of one node of three hung, a third of the connected devices got no blobs for as long as that lasted.

## Cause

A lease needs only heartbeats, and lag was measured only on peer links. Cells that the store refused were left to a scan of that store.

## Fix

`context/store_stall.rs` measures how long the head of each queue for the store has stayed the same: deferred answers, parked reads, and appends to a busy
shard. An overload lengthens those queues but keeps them moving, so it does not count.

From 4 s on the stall is the node's backlog, and the existing comparison with its peers redirects and ends subscriptions. Peers report their stall from 1 s on,
in the echo that 0.2.0 already has, so nodes that stall together keep theirs. Ending the lease instead would have stopped all delivery in that case.

A read counts 8 s later. With 4 s, the simulator's `writes_and_other_subscriptions_proceed_*` failed: all three disks took 10 s per read, and the one node that
was reading gave up its subscription, because idle peers report no stall.

## Cost

No format change. One read that never returns takes all subscriptions from its node. A node needs two live peers to lag. A peer of 0.2.0 reports no stall.
A hung read also makes the node unhealthy.

## Test

`lag::a_replica_with_a_stalled_store_*`, `lag::no_subscription_moves_if_all_stores_*` and `cold_reads::read_that_does_not_finish_*` in `sorrel-relay`, and
`test_devices_leave_a_node_whose_disk_hangs` in `regressions/`.
