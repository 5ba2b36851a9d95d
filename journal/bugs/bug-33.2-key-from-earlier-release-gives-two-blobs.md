# 33.2 A backup repeats a key from before 0.4.0, and the app gets two blobs

Fixed for 0.3.0 while a member has the first blob. Open once that is pruned or deleted, and after relay data loss. No algorithm exists for 0.1.0 and 0.2.0.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The original has sent a keyed blob with 0.1.0 or 0.2.0, or with 0.3.0 if the backup syncs first. After the upgrade the backup repeats the send. Recipients get two `Blob` entries, and neither has a mark.

**Cause.** The salt of those releases does not derive from the directory, so the two payload hashes differ. This is the remainder of [20.183](bug-20.183-repeated-key-is-duplicated-across-upgrade.md).

**Options.** Equal bytes alone must not make a `Duplicate`, which apps drop, so a `Blob` would need `may_be_duplicate`.

| Who decides | Result, on paper |
|---|---|
| The recipient, if an earlier record of that directory from before 0.4.0 has equal bytes or is pruned. | Refuted. A record does not show its release, and the recipient in the test applies the first blob only after its upgrade. |
| The recipient, for records of any release. | Sound only if it also marks the first blob when that arrives second. Once an app prunes, nearly every blob of each restored phone has the mark, which then says nothing. |
| The copy, which can recompute each earlier salt from a record's parent. | Built for 0.3.0, where it is exact. For 0.1.0 and 0.2.0 it proves only equal bytes. |

**Fix.** A copy of a directory from before 0.4.0 indexes the blobs of its original by 16 bits of a keyed hash, since that entry outlasts a prune. For a keyed send it recomputes the salt of 0.3.0 from each candidate's parent. If one matches, the new record gets that salt, and the directory's as an alias. So no format changes. A call with `replaces` never matches, which keeps [58.2](bug-58.2-alias-matches-other-replaces.md) closed.

A recipient that applied the first blob under 0.3.0 has not indexed it. So the first alias of a copy makes it index the other blobs of that directory.

**Fix for a copy that has yet to receive the first blob.** `send` returns the record's ID, so the signature cannot wait, but the upload can. Such a copy withholds its new keyed blobs, and those behind them, until it has a member's heads and its original's blobs. It then compares each, and gives a repetition the earlier salt as its alias. Repair answers already omit what the outbox has yet to upload. Beside another copy of the directory it waits only for the heads, since each could withhold what the other lacks.

**Cost.** One more lookup per keyed send of such a copy. Each recipient reads the records of that directory once per process that gets an alias. A keyed blob of a backup from before 0.4.0 is not `sent` until a member has answered, or the silent ones are removed by force.

**What remains.**

- The members have pruned or deleted the first blob, or deferred it, and its record has another parent than the repetition. No wait brings it. Only the copy can compute that salt, and only the members have the parent and the hash. So it needs a new message that sends a copy the headers of pruned records, and a hash of each keyed blob with each of them. That was not built.
- The relay has lost the tokens, so the backup drains and sends before it is detected (92.3, found by a model on real processes). A wait for its changed instance ID would cover a backup in new files, and no snapshot. That was not built.
- The wait ends early beside a second copy of the directory.
- A recipient that runs 0.4.0, and applied the first blob under 0.3.0.
- A record of 0.1.0 or 0.2.0 does not depend on its key: see the two executions of 20.183. No wait helps, since only the original had the key. The default is two blobs, because a `Duplicate` would lose a `sent` blob in one of them. An independent model has upheld this.

**Review.** An independent model has upheld the remainder only for 0.1.0 and 0.2.0, for a recipient of 0.4.0, and for a snapshot after relay data loss: the headers of pruned records and the wait of a backup in new files are left to try.

**Test.** `test_synced_backup_repeats_a_key_of_release_0_3_0`, `test_backup_that_lacks_the_first_blob_repeats_a_key_of_release_0_3_0`, and for the default `test_backup_repeats_a_key_that_its_original_used_before_the_upgrade`. `test_backup_repeats_a_key_of_release_0_3_0_whose_blob_is_pruned` and `test_backup_repeats_a_key_of_release_0_3_0_after_relay_data_loss` are expected failures.
