# 73.6 Two backups of 0.1.0 from before an addition are `synced` without that member's blobs

Fixed for backups in new files. Open for snapshots that keep their files.

**Found by** a model that tried to break the fix of [33.7](bug-33.7-old-backups-are-falsely-synced.md).

**Symptom.** Both devices of a pair are restored from before the addition of a third, and upgraded. They are `synced` without its blobs and without a report. The third device is never added.

**Cause.** Every known member has answered, so nothing was reported, and each stopped reading the requests to be added.

**Fix.** A detected copy that no original has confirmed appends `LostHistory`, passes it on, and keeps reading those requests.

**Cost.** One needless entry on each present and later device if all members have moved their directories under 0.1.0, and one more slot read per drain there.

**What remains.** Two snapshots have the same bytes, file identities and mailboxes as a pair that never added a device, since 0.1.0 left no tokens and its originals have acked every cell. The unknown member has stored nothing that they can find until it upgrades. A wait for it never ends in the ordinary pair. A report would reach every group of 0.1.0, and so say nothing. An independent model found no difference between the two either. But a `LostHistory` would make `synced` true in both, so this is no proof, and the bug stays open. Reading the requests for good would at least add that member later, at one read per drain for every imported device. That was not built.

**Test.** `copies_from_before_an_addition_report_a_loss_and_add_that_member`, and `test_two_backups_from_before_an_addition_are_not_falsely_synced`, whose snapshots are an expected failure.
