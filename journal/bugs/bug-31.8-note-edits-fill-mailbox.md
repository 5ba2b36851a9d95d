# 31.8 The notes app's edits of one note grow, and a long conflict copy loses its name

The name is fixed. The growth is open.

**Found by** a model that tried situations from public bug reports.

**Symptom.** Each edit of a 10-byte note is 32 bytes larger than the last, up to 32 KiB, so 2,424 edits fill a sleeping peer's mailbox. The conflict copy of a note whose name has over 233 bytes is in the top directory, without its name and extension.

**Cause.** Each change lists its note's last 1,024 replaced versions. `build_conflict_path` uses the label alone if the name would be too long.

**Fix of the name.** A long name is shortened before its label, unless the database has the copy under its old path. Beside an app of 0.4.0, a long name can get a conflict copy under both paths.

**Attempt at the growth.** In 5ca7ce66 a change repeated only the last 16 versions that earlier ones had named. That caused the wrong answer [88.6](bug-88.6-backup-keeps-a-replaced-note.md), so it was reverted.

**Tests.** `test_notes_limits.py`, of which `test_small_edits_of_one_note_give_small_blobs` is an expected failure, and `keeps_the_path_of_a_conflict_copy_that_an_earlier_release_has_made`.
