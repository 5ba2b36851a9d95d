# 73.2 A device of a pair that its own blobs have filled never prunes them

**Found by** a model that tested full disks and departures on real processes.

**Symptom.** The peer had acknowledged every blob, and replied. The blobs stayed `sent`, `prune` freed nothing, and each sync failed for good.

**Cause.** Only a commit that may write advances `delivered`. A pair's status pass ended in the commit that read the acknowledgment, before that step.

**Fix.** Every pass waits for its markers, and runs that step before it ends.

**Test.** `sender_of_a_pair_prunes_after_a_pass_of_one_commit`.
