# 53.3 A page that returns offline can neither read nor send, and `followInbox` ends

**Found by** a model that tested the fixes of group 34. Release 0.4.0 kept its worker, and so did not have it.

**Cause.** A returning page loaded a new worker and the module from the site. The fix of [34.7](bug-34.7-tabs-hang-or-end.md) only made that error retryable, and `followInbox` passed it on.

| Option | Result |
|---|---|
| Let the worker release its locks and files at `freeze` | Rejected on paper. It may be frozen before it gets that message. |
| Keep the worker of the only tab | Rejected on paper. If that tab is frozen and not cached, it blocks every later one. |
| Load a spare worker in advance (chosen) | The page holds the module. It ends its worker only if it has a spare. |

`followInbox` repeats a read that has failed with a retryable error.

**Cost.** A second, idle worker for each client, which `open` waits for.

**Residual.** While the site is unreachable, a page that has used its spare keeps its worker. If it is then frozen again as the leader, and not cached, the other tabs wait until it resumes.

No fix was built. A page gets no new worker without the site, and a frozen worker cannot close its files. Ending the last worker would only move the stall to that page: it could follow another tab, but not lead once that tab has closed, and showing it would no longer help. More spares only raise the count.

**Tests.** `a page that resumes while the site is unreachable works, each time` and `followInbox outlasts a takeover that the storage fails`. For the residual, `test_leader_that_is_frozen_twice_without_its_site_ends_its_worker` is an expected failure.
