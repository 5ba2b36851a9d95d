# 20.148 A new directory's copy of older notes reverts them on every device

**Found by** a model that tested the clients.

**Symptom.** No peer was connected during a new laptop's first run. Twelve copied notes became conflicts, and about half returned to the old version on the phone.

**Cause.** [20.30](bug-20.30-copy-of-earlier-version-conflicts.md) compares a new file with the known versions. After `Waiting`, those have not arrived, and only `TimedOut` held the file back.

**Fix.** Until its first complete sync with a device, a directory with new files records and sends none. A file also stays new while only other versions of its note have arrived.

**Cost.** Such a directory's changes wait for the history. `state.sqlite` of version 3 gains the table `initial_sync`.

**Test.** `missing_changes::sends_no_copy_of_earlier_version_before_history_arrives`.
