# 92.4 A backlog that fits waits for a `prune`

No release has had it.

**Found by** a model that tested the changes of 2e24a429 on real processes.

**Symptom.** A new device with 40 MiB free and a link of 1 MB/s stopped at about 400 of 1,230 blobs, although their 25 MB fit. Its app did not prune. It had been `synced` after 55 s.

**Cause.** By reading: after any portion that could be pruned, the next pass waited for 5 minutes. A portion is sized by an estimate, so the rest often fits.

**Fix.** It waits only if the skipped cells exceed the free space, and the device has no orphan. The same commit reverted the [other change](../decisions/backlog-portions.md) to the size of a portion. The tester's case was then `synced` after 51 s in every run.

**Test.** `receives_a_backlog_that_fits_without_a_prune`.
