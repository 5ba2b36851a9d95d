# 21.222 The notes app sends an outdated file while its history is deferred

**Symptom.** A new device starts with an old copy of `todo.md`, and only a dormant member has that note's history. The old text reached every
peer, as the note or as a conflict copy, and each run exited with 0.

**Cause.** `Synced` may now leave history deferred, and the app took it for the complete first sync after which it compares new files with
the group's versions. The wrong guess was that the worst result is a harmless conflict copy: the old text wins the conflict half of the time.

**Fix.** The first sync is complete only once nothing is deferred. Until then new files are skipped with a message, and edits are sent. Treating
the state as `Waiting` was rejected, because one new file would then hold back every edit for as long as the member sleeps. `--accept-loss` ends the wait.

**Test.** `test_old_file_is_not_sent_while_its_history_is_deferred`.
