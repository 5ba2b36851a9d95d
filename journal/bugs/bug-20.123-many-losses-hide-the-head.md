# 20.123 Above 2,048 loss reports, a status omits the head of the stream

**Found by** a model that tested recorded histories.

**Symptom.** A backup from the middle of a long drain had 2,480 gaps, which the sender had pruned. Later blobs never became `delivered`, and a device that it added was `synced` without 1,000 blobs or a report.

**Cause.** Each loss report begins a branch. `Status::truncate` kept the first 2,048, and so dropped the newest.

**Fix.** It keeps each author's highest head, then the lowest branches that the recipient lacks, then the newest. That window moves as the recipient acknowledges.

**Cost.** A member counts as the holder only of the branches in its last status, so beyond 2,048 a handover can refuse although it would be safe ([20.273](bug-20.273-handover-beyond-status-limit.md)).

**Test.** `message::tests::keeps_the_highest_head_and_the_next_branches_that_the_recipient_lacks`.
