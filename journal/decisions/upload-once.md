# Uploading a large blob once

**Problem.** A sender uploaded one copy per recipient. At 10 Mbit/s, 4 MB to a group of 12 took 47 MB and 38 s, and to 50 took 169 s.
One stored object for all recipients would show the relay who shares it.

**Decision.** The device uploads each run of 8 to 64 fragments once. The gateway and the coordinator each mask it per recipient, so nodes store unrelated cells.
[The review](shared-cell-review.md) has the format; its advice to authenticate the mailbox ID is followed.

## Formats

| Option | MB for 4 MB to 12; to 50 | Result |
|---|---|---|
| One copy per recipient (0.3.0) | 47.2; 210 | |
| One header per run, cells encrypted under the write key (a prototype outside the tree) | 4.9; 8.0 | Rejected. A write key revealed every stored run length, and a member with a node could forge fragments. |
| The coordinator builds the headers | About 5.6; 11, estimated | Rejected. A node alone could forge fragments. |
| **A pairwise header per cell** | **7.2; 18.0** | Chosen |
| One stored object | About 4.2, estimated | Rejected. Nodes see its readers, and nothing bounds its storage. |

## Recipients that drift apart

The prototypes sometimes uploaded three times as much. One slow request filled its recipient's in-order window, so that recipient missed a run. Round robin then served
both groups at the same rate, and the gap never closed. Now confirmed batches behind a slow request do not count toward the window, and the recipients that are ahead
wait for one that is closely behind. They wait only while they have open requests, so no timer is needed, and a stalled mailbox stops no other.

In the simulator, with requests delayed by up to 500 ms, 4 MB to 12 takes 7.15 MB. Beside a stalled or a refusing mailbox the others take 5.6 s, against 5.75 s without.

On real processes, with a cluster's first upload included, five runs of `benchmarks/uplink` took 7.16 MB each to 12 devices, and 18.05 to 18.49 MB to 50.

## Storage audit

Each store had 1,200 devices and about 1,000 blobs, 80% of them above 9 KB, and was not aged. The figures are means of six seeds, whose standard deviation is 4 to 6 points.

| Build | Mailboxes paired from disks | With credentials |
|---|---|---|
| 0.3.0 | 0% | 24% |
| Shared writes (8ca8d36a) | 0% | 27% |
| With the later changes to the store's flushes and 256 shards (ad0e6f24) | 0% | 30% |

The first step is within the error. The total is probably not: it rose with all six seeds. Every successful attack uses cell counts, which shared writes do not change. [The merge schedule](merge-schedule.md) has the probable cause and later figures.

## Transfers use ordinary cells

The first version (4424414d) used runs for repair too, so that it would look like an original. Each message then needs its own request: a redeposit of 1,000 blobs of 9 KB took 1,697 requests
instead of under 550, and saved no byte. Full batches of ordinary cells look like a backlog of small blobs, and hide the blobs' lengths. Pairs do use runs, or a node could tell them from larger groups.

## Packs

`send_packed` commits all its packs or none, and stores each under the hash of the key and its index, which no key of `send` can equal. Each pack starts with its index: two packs with equal
items would otherwise have one key and equal bytes, and the recipient would mark the second as a `Duplicate`. Packing records into cells was rejected, because every holder would have to agree on the boundaries.

## Device CPU

The profile of simulated devices is flat. The shares are of the load generator, on the reference mix with 1,500 devices; the changes were timed only together.

| Change | Share before |
|---|---|
| `Holders` computes its members on first use | 4.5% |
| The outbox skips its walk over the peers while no copy is due | Up to 4.4% |
| `DeviceId` compares as one integer | Part of 2% in `memcmp`, and of the tree searches |
| The generator ends a read without a commit | One commit in four |
| Channels are initiated with AWS-LC, and encoded state is erased with `memset` | About 1% each |

Not built: skipping the drained pass (14%) when nothing is pending, which needs a check that each skipped pass changes nothing; a GMAC before the nonce's hash (under 3%);
and storing upload progress only every 500 ms, which saves fsyncs on a real device.
