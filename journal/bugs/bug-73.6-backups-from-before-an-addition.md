# 73.6 Two backups of 0.1.0 from before an addition are `synced` without that member's blobs

**Found by** a model that tried to break the fix of [33.7](bug-33.7-old-backups-are-falsely-synced.md).

**Symptom.** Both devices of a pair are restored from before the addition of a third, and upgraded. They are `synced` without its blobs and without a report. The third device is never added.

**Cause.** Every known member has answered, so nothing was reported, and each stopped reading the requests to be added.

**Fix for backups in new files.** A detected copy that no original has confirmed appends `LostHistory`, passes it on, and keeps reading those requests.

**Cost.** One needless entry on each present and later device if all members have moved their directories under 0.1.0, and one more slot read per drain there.

**Fix for snapshots.** Two snapshots have the same bytes, file identities and mailboxes as a pair that never added a device, since 0.1.0 left no tokens and its originals have acked every cell. The unknown member has stored nothing that they can find until it upgrades, and a wait for it never ends in the ordinary pair. So `synced` is true in both only with a report. Each imported device now appends exactly one `LostHistory` (`completeness/imports.rs`), also if 0.2.0 to 0.4.0 has imported it. Any other entry of that kind counts as this one.

This was first rejected, because a report that reaches every group says little. But most imported devices had one already, and the alternative is a wrong answer.

**Cost.** One needless entry on the devices that had none: those of a pair, and the last of a group to upgrade. The notes app fails one run there. Snapshots read no further requests to be added, which would take a read at every drain for good. So the user adds the third device again, with the link code that it shows.

**Test.** `copies_from_before_an_addition_report_a_loss_and_add_that_member`, `snapshots_from_before_an_addition_report_a_loss_once_and_can_add_that_member`, and `test_two_backups_from_before_an_addition_are_not_falsely_synced`. The upgrade tests require exactly one entry.
