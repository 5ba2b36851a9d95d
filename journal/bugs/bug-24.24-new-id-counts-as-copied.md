# 24.24 A restored device's new ID counts as copied

**Found by** `lifecycle` seed 260003078, 1 of about 11,000.

**Symptom.** A device that waits for its own original is backed up and restored again. If its first call removes that original by force, the members record that its new ID has had a copy. They then treat
its stream as one that may fork: more answers are needed before a loss report, and a real loss may come with a `LostHistory` too. No blob is lost.

**Cause,** from the trace and the source. That call takes a new ID before the first commit has compared the storage's instance ID. The commit then announces the restore under the new ID.

**Fix.** `replace_awaited_original` compares the instance ID before it takes the new ID.

**Cost.** None.

**Test.** `departures::records_no_copy_of_the_new_id_of_a_backup_that_removes_its_original_at_once`.
