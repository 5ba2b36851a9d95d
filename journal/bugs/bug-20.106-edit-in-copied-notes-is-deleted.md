# 20.106 An edit in a copy of a peer's notes directory is deleted

**Found by** a model that tested the clients.

**Symptom.** A file that was just saved moved to the trash, because the peer had made the same edit and then deleted the note.

**Cause.** The fix of 20.30 derived the change's extra parent from the stored device ID, which was the peer's.

**Fix.** The stored ID is used only if it is this device's, now or before a restore.

**Cost.** A backup on a newly linked device repeats its unsynced edits as new ones, which can cause a conflict copy.

**Test.** `test_edit_in_copy_of_peer_directory_wins_over_deletion` in `regressions/tests/test_notes_restores.py`.
