# 19.6 Defects that were only argued

Open. None has been reproduced, and none was tried.

**Found by** a model that read the project's own records.

| Part | Suspicion |
|---|---|
| Wake-ups | The first blob after a silent disconnect wakes late. A ticket expires after 150 to 180 days without a sync. |
| Client | An idle connection's silence goes unnoticed. A stopped process keeps the write lock. A commit that failed with an I/O error can be recovered. Some events are omitted. |
| Snapshots | Two resumed copies of one running process share their token session, so neither may notice the other. |
| Notes app | It may send a partly written file. |
| Platforms | Swift, Android, iOS, APNs and FCM were never run. |
| Relay | Replaced tokens can return, and a full token set blocks its mailbox. Refused copies cost credit. Subscriptions stay uneven. A store of production size is unproven. |
| Control plane | It waits for an operator while over a quarter of the nodes are silent. |
| WebSocket adapter | It calls `start_send` without `poll_ready`, which an upgrade of the library can break. |

**Test.** None: there is no reproduction.
