# One unreadable subdirectory stops the notes app

**Found by** a model that tested the clients, from a suspicion in 19.6.

**Symptom.** With an unreadable `lost+found`, every run failed and synced nothing.

**Cause.** Any error ended the listing.

**Fix.** Such a subdirectory is skipped with a message, as an unreadable file is: the rest is synced, and the run exits with 1. No note below it counts as changed or deleted.

**Cost.** None.

**Test.** `test_unreadable_subdirectory_is_skipped_and_not_deleted`.
