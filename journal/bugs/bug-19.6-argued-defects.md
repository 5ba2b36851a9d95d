# 19.6 Defects that were only argued

Open. The last three rows were not tried.

**Found by** a model that read the project's own records. Models that tested the clients and the operator's procedures then tried them on the real programs.

| Suspicion | Result | Decision |
|---|---|---|
| Refused copies use up credit | 2 of 2 | Fixed: 20.200 |
| A commit that failed with an I/O error is recovered | 6 of 6 after a kill, none of 25 without | Fixed: 20.203 |
| An unreadable subdirectory fails a notes run | 3 of 3 | Fixed: 20.205 |
| Removed cells and replaced tokens return | Cells in 3 of 3; no duplicate, no false restore | 20.160 |
| The first push after a silent disconnect, or a gateway's SIGKILL or SIGTERM, is late | About 10 s, in 6 of 6 and 5 of 5 | The promised push comes, at the documented timeout. It misses the design target of 2 s. |
| A ticket expires | Pushes after 149 days, none after 185 | 150 days are promised. The expiry bounds what a removed member can do, and delivery to a device that returns needs no push. |
| An idle connection's silent end goes unnoticed | Delivery 40 to 230 s late, in 5 trials | Within the documented ping interval. Nothing is lost. |
| A stopped process keeps the write lock | After SIGSTOP another writer fails in 10 s, in 3 trials; after SIGTSTP never, in 6 | As documented. The failed call changes nothing. |
| `run` omits events after a kill | No `sent` for 21 of 652 blobs, in 60 kills | A commit and a line of output cannot be atomic, and no event may repeat. A repeated key reports the state. |
| The notes app sends a paused save and a few deletions | 3 of 3 each | Outside its documented thresholds. The replaced versions stay in the trash. |
| A loss report has no `data` in Python | It is `None` | As documented |
| The control plane waits for an operator | 4 trials | As documented |
| A full token set blocks its mailbox | None in 28 faults and 240 restarts | Not reproduced |
| Subscriptions stay uneven | After 3 of 3 rejoins that outlast `timeouts.rebalance` | Delivery is unaffected. |
| The WebSocket adapter calls `start_send` without `poll_ready` | It does, without a symptom | `queues_messages_beyond_the_flush_threshold_of_the_library` checks that the library still allows it. |
| Two resumed snapshots of one running process share their token session, so neither may notice the other | Simulated: 40 of 40 if they resume and send together, none of 40 a minute apart | [20.280](bug-20.280-resumed-snapshots-share-token-session.md) |
| Swift, Android, iOS, APNs and FCM were never run, nor a file system without `RENAME_EXCHANGE` | Not tried | |
| A store of production size is unproven | Not tried | |
| No deterministic simulator includes Raft | Not tried | |

**Test.** None for the last three rows: there is no reproduction.
