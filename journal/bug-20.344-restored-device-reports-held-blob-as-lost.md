# 20.344 A restored device reports a blob as lost that a member holds

Open.

**Found by** the device simulator (`lifecycle` seed 45003079, one of 6,000), run by a model.

**Symptom.** In a group with nine restores, a copy reported three blobs of a cloned author as lost, 6 s after its last answer. The oracle names that author as their holder.

**Cause.** Not diagnosed. The seed passes at 85c1dbca, so it is a later regression or a changed schedule.

**Attempt.** None.

**Test.** `backup_reports_no_loss_of_a_blob_that_a_member_holds`, an expected failure. It runs the seed.
