# 20.293 A note below a subdirectory that cannot be listed returns after its deletion

**Found by** a model that tested the clients.

**Symptom.** With mode 0300, a note that a peer had created and deleted was back on every device.

**Cause.** A regression from 20.205. The app skipped the subdirectory, wrote a file below it, and could not save its state. The file later counted as an edit.

**Fix.** It writes nothing below a subdirectory that it could not list. A first version did so below any skipped path, so a peer's file with a directory's name stopped that directory's notes.

**Cost.** None.

**Test.** `test_note_below_an_unlistable_subdirectory_stays_deleted` and `test_file_with_the_name_of_a_directory_blocks_no_note_below_it`.
