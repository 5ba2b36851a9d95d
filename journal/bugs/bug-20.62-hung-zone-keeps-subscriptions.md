# 20.62 If the disks of over half of the nodes hang, in one zone, those nodes keep their devices and stop delivering

**Found by** a model that tested the fixes of groups 7 and 14. It is a remainder of 14.2.

**Symptom.** With zones a, a, a, b and c, and the storage of zone a hung, sends were confirmed. Once the log buffers were full, connected receivers got no blobs.

**Cause.** `probe_links` takes the median over all links, including those to nodes that share no shard, so `is_lagging_in` never looks at the shard's own voters.

**Fix.** A node with a stalled store also lags in each shard in which a majority of the replicas is ahead of it. Where no majority is, moving would not help, so
nodes that all stall or are all overloaded still keep their subscriptions.

**Cost.** None. Gateways are not asked to avoid such a node, because it still coordinates writes.

**Test.** `test_devices_leave_a_zone_whose_storage_hangs` in `regressions/`, and `lag::stalled_zone_*` in `sorrel-relay`.
