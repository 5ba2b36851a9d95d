# 53.6 A call that has succeeded in time reports `timedOut` in a busy thread

**Found by** a model that tested the fix of [34.7](bug-34.7-tabs-hang-or-end.md), which had caused it.

**Cause.** After synchronous work beyond the time limit, the caller's timer ran before the result that had arrived meanwhile.

**Fix.** The second of grace starts only when the time limit's own timer has run.

**Test.** `takes a result that has arrived while its thread was busy`.
