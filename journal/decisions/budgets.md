# Stopping one user from filling the relay

All devices share one access token, and the relay drops nothing. On 0.1.0 one connection stored 60,000 to 96,000 cells a second.
It could compute a mailbox's shard, so 8% of the capacity had a quarter of the dormant devices' mailboxes refused. Releases of absent
cells stored 10 million tombstones in 23 s, and acks, tokens and sealing reads stored permanent records outside every limit.

The issuer signs with AWS-LC's raw RSA operation, because the `rsa` crate has an open timing advisory (RUSTSEC-2023-0071) and anyone can time an
issuer. That takes three unsafe calls; the `openssl` crate has a safe wrapper, but brings a second binding generator or library into every phone build.
`rsa` still generates and parses keys, and blinds on devices, where no remote party chooses the input.

## The shard

| Option | Result |
|---|---|
| A keyed function for new clusters only | Rejected on paper: existing clusters stay open to the attack. |
| Move every mailbox to its keyed position | Rejected on paper: rewrites all data, and needs two lookups while it runs. |
| Keyed IDs for all writes, and a read-only authorization for the plain IDs (chosen) | Nothing moves. |

The last works because version 2 of the protocol never writes to a mailbox of version 1. It costs one BLAKE3 block per request.

With shards of equal size, a node's fullness predicts how many it has room for. The planner derives that limit from each survey, so the
map needs no weights. It sheds above 75% and fills to 70%; with one threshold a shard would move back and forth.

## Charging for what a gateway cannot see

| Option | Result |
|---|---|
| Charge every frame by its length | Reads and releases would need credit. 2,048 release keys look like 31 cells. |
| The node reports the cost afterwards | A client closes its connection before the report arrives. |
| Store no tombstone for an absent cell | Repair would bring back released cells. |
| The frame declares a class, and the node enforces it (chosen) | Two more frame types. The gateway learns little that lengths did not show. |

An ack needs no class: a replica drops one that would create a record without removing a cell. The first version dropped every ack that
removed nothing. That was wrong: a status is often replaced between its push and its ack, and each dropped ack would have left a token
behind, until 64 blocked the mailbox.

Statuses must work without credit, and a gateway cannot tell one from data. So whoever has an address can store that address's reserved
budget. No design without identities avoids that.

The first version only paced releases, at 16,000 cells a second. Ten minutes of flooding two gateways left 11 and 20 million tombstones on each
node. They now have a budget too, of 1.7 million in ten minutes at one gateway.

A budget in bytes does not protect latency, because 4 GiB can arrive at once. The fair queue only starts at 60 ms of queueing. Hence the peak rate.

## Credits

Tokens are of type 2, blind RSA, so that no gateway can issue one. The `privacypass` crate blinds and signs. It is a pre-release, and its
`blind-rsa-signatures` compiles only with release candidates of `rsa` and `pkcs1`, which are pinned.

| CPU per token, on a busy machine | |
|---|---|
| Blind; sign; unblind | 657; 1,652; 100 µs |
| Verify with the library; with AWS-LC (chosen) | 83; 22 µs |

| Where spent tokens are recorded | Result |
|---|---|
| In each gateway, with tokens bound to one | A device would need tokens for every gateway, and a gateway a disk. |
| One slot or record per token | Permanent, so unbounded. |
| A new replicated table | Needs its own repair and moves. |
| Markers in 2^24 reusable mailboxes (chosen) | No change in the nodes. A marked append already returns the markers of a majority. |

| What a reconnection costs | Result |
|---|---|
| The whole token | 50 connections a day lose 200 MiB. With tokens of 64 KiB, a 100 MB video for four recipients takes 6,400 signatures. |
| Nothing: the gateway returns the rest | Two writes per connection. A half-open connection locks the token, and a crash loses it. |
| The rest of one range (chosen) | At most 128 KiB for a connection that sends little. The connections of one token are linkable. |

## Measurements

`benchmarks/flood flood credits-flood --devices 2000 --scale 0.04`, for ten minutes with the development build and the data in memory, side by side, at a
load average that fell from 47 to 10 on 22 cores. One run each, and none at full scale:

| Scenario | Sends | Refused | p99 confirm, delivery, ms | Cells on a node | Tombstones |
|---|---|---|---|---|---|
| `flood` | 97,080 | 0 | 11.8, 10.3 | 198,611 | 4.2 million |
| `credits-flood` | 97,080 | 0 | 14.8, 13.4 | 66,496 | 2.6 million |

Earlier it ran on a machine with a load average of 110 to 135 on 22 cores, with its data in memory. **The counts are reliable; the latencies
and CPU times are not**, and the mix missed its latency limits even by itself. These runs precede the budget for releases.

With `--devices 2000 --scale 0.04`, one run each, at the same time:

| Scenario | Sends | Refused | Confirm p50, p99, ms | Cells left on a node, of 1.37 million | Records |
|---|---|---|---|---|---|
| `alone`, 600 s | 97,080 | 0 | 25, 504 | 114 | 11,040 |
| `flood`, 600 s | 97,080 | 0 | 51, 1,303 | 201,234 | 40,158 |
| `credits-flood`, 600 s | 97,080 | 0 | 44, 1,663 | 69,341 | 64,267 |
| `unlimited-flood`, 60 s | 9,484 | 0 | 602, 2,474 | 596,717 | 36,623 |

With credits, the flood was granted exactly its allowance of 40 MiB, and 709 attempts to spend it again were denied. Its 895,566 acks in `flood` are not among the records.

With `--devices 4000 --scale 0.25 --duration-s 150`, side by side at a load average of 47, one run each:

| Scenario | CPU per send: nodes + gateways, µs | Confirm p50, p99, ms | Redemptions for 150,563 sends |
|---|---|---|---|
| `alone` | 961 + 340 | 10.2, 45 | 0 |
| `credits` | 952 + 335 | 10.7, 49 | 8,742 |

The difference is within the noise. A redemption is one signature check and one write without cells. At an estimated 125 µs, one per 17 sends is 2.2% of a busy
relay's 330 µs. Ranges of 256 KiB would save up to half of that, and double what a connection loses.
