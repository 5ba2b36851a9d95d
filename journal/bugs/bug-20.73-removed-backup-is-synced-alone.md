# 20.73 After relay data loss, a removed device's backup from a group of one is `synced` and gets `sent`

**Found by** the device simulator, run by the model that fixed 20.54.

**Symptom.** The backup reported a loss without a size. It was then `synced`, and got `sent` for blobs that reach nobody, until a member had repeated the log.
So was a removed device beside an earlier backup of its remover.

**Cause.** The answers of all members prove that an epoch is the last, because one of them would have written the next entry. A backup cannot give that
answer for its original.

**Fix.** The backup and its recovering peers wait, and name its ID as a silent member (`sorrel-sync/src/components/restores.rs`). A won slot, or the
answer of a member that does not recover, ends the wait. On the backup, the forced removal of that ID makes it a copy and removes the original.
Taking a new ID at once was rejected: its entry would fork each log that has a later epoch.

**Cost.** A group with such a restore needs that removal, or another roster change, before `synced` and `sent`, as after a restore that precedes the loss.
Blobs are delivered meanwhile. That also applies to a directory that was moved to another file system and has not synced between the move and the
loss.

**Test.** `removed_backup_of_a_group_of_one_is_not_synced`, `removed_device_is_not_synced_with_an_earlier_backup_of_its_remover` and
`backup_of_a_group_of_one_continues_after_it_removes_its_original_or_adds_a_device` in `sorrel-simulator/tests/simulation/wipes.rs`.
