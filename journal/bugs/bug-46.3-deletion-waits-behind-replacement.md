# 46.3 A restored device deletes nothing while a member is dormant

**Found by** a model that tested the first fix of 24.200, which was never released.

**Symptom.** An explicit deletion never reached the online members.

**Cause.** It was queued behind a keyed replacement that waited for `synced`.

**Fix.** That mechanism is gone; see [30.2](bug-30.2-replacement-is-a-duplicate.md).

**Test.** `test_deletion_does_not_wait_for_an_earlier_replacement`.
