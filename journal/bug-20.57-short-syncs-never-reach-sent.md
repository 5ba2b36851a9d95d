# 20.57 Short syncs on a slow link that each add a blob never reach `sent` once four cells are unconfirmed

Open.

**Found by** a model that tested the fixes of group 9, together with 20.50.

**Symptom.** A phone synced for 9 s at a time over a round trip of 2 s. After a roster change it was `synced`, but its new blobs stayed `queued`. Release 0.2.0 does
the same with four queued blobs. A roster change now costs one more short sync, so it reaches that number sooner.

**Cause**, read from the source. Four or more unconfirmed cells are probed first (`MIN_PROBED_CELLS`), so the confirmation of each sync's new cell comes one round trip too late.

**Attempt.** None yet. A sync without a new blob, or a longer one, should end it.

**Test.** `test_sync_duration_that_sufficed_still_suffices_after_a_roster_change` in `regressions/tests/test_probed_uploads.py`, an expected failure. It depends on timing, so it may also pass.
