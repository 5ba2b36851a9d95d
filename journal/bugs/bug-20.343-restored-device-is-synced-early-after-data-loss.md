# 20.343 After relay data loss, a restored device is `synced` without a blob of its original

**Found by** the device simulator (`relay-wipe` seeds 45003667 and 45004941, two of 5,000), run by a model.

**Symptom.** The relay lost everything, and a backup took a new ID. It reported a loss without a size, and was then `synced` without a blob that the oracle requires. In the first schedule the log had forked.

**Cause.** The oracle was inconsistent. The blob's only holder was the destroyed original. A first backup had answered under that ID, which the oracle accepted in that epoch.
A second backup inherited the resulting report one epoch later, where the same answer no longer counted. Waiting would have yielded no blob.

**Fix.** After relay data loss, and only for a report without a size, the oracle accepts an answer of any epoch since the blob's upload. A `Lost` entry still needs answers of the current epoch.

**Test.** `second_backup_inherits_the_loss_report_of_the_first_after_a_wipe`, a script. `rejects_synced_after_a_wipe_without_a_blob_whose_holder_has_had_no_copy` shows that the check can still fail.
