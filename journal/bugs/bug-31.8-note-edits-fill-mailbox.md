# 31.8 The notes app's edits of one note grow, and a long conflict copy loses its name

Open.

**Found by** a model that tried situations from public bug reports.

**Symptom.** Each edit of a 10-byte note is 32 bytes larger than the last, up to 32 KiB, so 2,424 edits fill a sleeping peer's mailbox. The conflict copy of a note whose name has over 233 bytes is in the top directory, without its name and extension.

**Cause.** Each change lists its note's last 1,024 replaced versions. `build_conflict_path` uses the label alone if the name would be too long.

**Attempt.** None was built. [A design](../decisions/notes-compaction.md) that names each version once was built only together with a new blob format. Every device derives a conflict copy's path, so a shortened name needs a migration of the existing copies.

**Test.** `test_notes_limits.py`, two expected failures.
