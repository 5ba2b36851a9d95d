# 93.3 In Python, a `pause` from another event loop fails the sends before a `shutdown`

Open. No fix was attempted.

**Found by** a model that tested the fix of [88.5](bug-88.5-interrupted-shutdown.md). Before that fix, the same calls never returned.

**Symptom.** 198 of 200 sends that were called before `shutdown` failed with `CLOSED`. The app sees each error.

**Cause.** During a shutdown, `pause` runs `shutdown` too, which drains only the queue of its own event loop.

**Test.** None.
