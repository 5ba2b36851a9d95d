# 46.2 `wait_until_deleted` ignores its time limit, and spins

**Found by** a model that tested the first fix of 24.200, which was never released.

**Symptom.** On a restored device that is offline, the call never returned, and took a core.

**Cause.** It limited only each wait for `sent`, and assumed that a deletion can then be signed. A keyed replacement also waited for `synced`.

**Fix.** That mechanism is gone; see [30.2](bug-30.2-replacement-is-a-duplicate.md). The limit now covers the whole call, which waits for a commit between its rounds.

**Test.** `test_wait_until_deleted_ends_at_its_time_limit`.
