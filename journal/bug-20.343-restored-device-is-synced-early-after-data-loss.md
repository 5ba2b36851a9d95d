# 20.343 After relay data loss, a restored device is `synced` without a blob of its original

Open.

**Found by** the device simulator (`relay-wipe` seeds 45003667 and 45004941, two of 5,000), run by a model.

**Symptom.** The relay lost everything, and a backup took a new ID. It reported a loss without a size, and was then `synced` without a blob that the oracle requires. In the first schedule the log had forked.

**Cause.** Not diagnosed. Both seeds also fail at c8bab321.

**Attempt.** None.

**Test.** `backup_that_has_reported_a_loss_after_a_wipe_is_synced_only_with_the_available_blobs`, an expected failure. It runs the seeds, whose schedules can change with the protocol.
