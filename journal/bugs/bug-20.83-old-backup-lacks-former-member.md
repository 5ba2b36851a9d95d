# 20.83 A backup of 0.1.0 never gets the blobs of a device that was added and removed after it

**Found by** a model that tested the operator's tools.

**Symptom.** It stayed `waiting` beside an online holder.

**Cause.** A full status omitted the public identity of a former member whose records the recipient had acknowledged. The backup keeps its original's ID, so it could not verify the records.

**Fix.** An imported device includes those identities whenever the recipient needs the heads (`components/statuses.rs`).

**Cost.** Such a status is larger by one public identity per former author.

**Test.** `test_backup_gets_the_blobs_of_a_former_member_that_it_never_knew` in `regressions/tests/test_upgrade.py`.
