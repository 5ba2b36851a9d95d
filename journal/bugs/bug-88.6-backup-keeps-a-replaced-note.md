# 88.6 A backup of the notes app keeps a note that the group has deleted

**Found by** a model that tested the fix of [31.8](bug-31.8-note-edits-fill-mailbox.md), which had caused it.

**Symptom.** A note got 20 edits, which every member pruned, and was then deleted or edited. A backup from before them kept its old version, and its runs exited with 0 after the one loss report.

**Cause.** A change named only the last 16 replaced versions, so the backup's version stayed a head.

**Fix.** A change names the last 1,024 again. No sender knows which version a backup has, and a peer cannot correct it afterwards, because a backup does not send a known version again.

**Cost.** The growth of 31.8 returns. As in 0.4.0, a backup that has lost over 1,024 consecutive changes of one note still keeps its version. That is open, and has no test.

**Test.** `test_backup_replaces_a_note_after_pruned_edits`.
