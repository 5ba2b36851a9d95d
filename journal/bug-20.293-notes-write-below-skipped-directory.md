# 20.293 A note below a subdirectory that cannot be listed returns after its deletion

**Found by** a model that tested the clients.

**Symptom.** With mode 0300, a note that a peer had created and deleted was back on every device.

**Cause.** A regression from 20.205. The app skipped the subdirectory, wrote a file below it, and could not save its state. The file later counted as an edit.

**Fix.** It writes nothing below a skipped path.

**Cost.** None.

**Test.** `test_note_below_an_unlistable_subdirectory_stays_deleted`.
