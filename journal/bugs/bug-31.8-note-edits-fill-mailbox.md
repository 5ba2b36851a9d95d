# 31.8 The notes app's edits of one note grow, and a long conflict copy loses its name

**Found by** a model that tried situations from public bug reports.

**Symptom.** Each edit of a 10-byte note is 32 bytes larger than the last, up to 32 KiB, so 2,424 edits fill a sleeping peer's mailbox. The conflict copy of a note whose name has over 233 bytes is in the top directory, without its name and extension.

**Cause.** Each change lists its note's last 1,024 replaced versions. `build_conflict_path` uses the label alone if the name would be too long.

**Fix.** A change names the last 16 replaced versions, and of the last 1,024 those that no earlier own change has named. The blob format stays. A long name is shortened before its label, unless the database has the copy under its old path.

**Cost.** The app's database has version 5. A device that has lost over 16 consecutive changes of one note, and has an earlier version, sees a conflict. Beside an app of 0.4.0, a long name can get a conflict copy under both paths.

**Tests.** `test_notes_limits.py`, and `keeps_the_path_of_a_conflict_copy_that_an_earlier_release_has_made`.
