# 20.299 A `tar` backup of a running device is `synced` with a gap in its inbox

**Found by** a model that tested the changes to the client.

**Symptom.** A note arrived while `tar` read `device.sqlite`. In 31 restored copies, `recv` succeeded without that note or a loss report. Others panicked.

**Cause.** That of [17.7](bug-17.7-copy-of-running-directory-is-corrupt.md): the copy has pages of two commits. Its structure and each checksum can still be valid.

**Fix.** Triggers keep the sum of all checksums in the table `digest`, and encrypted values have a checksum too. An open under a new instance ID runs SQLite's integrity check, compares the sum, and fails with `Corrupt`.

**Cost.** One more page per commit, and one more hash per encrypted value. Receiving a blob of 16 MiB takes 116 MiB of memory instead of 100. A database at `max_database_bytes` gets the table only once it has room. A copied or moved directory is read in full at each open until its first write. Not covered: copies from before the upgrade, and the deletion of an entry that 0.2.0 wrote, if the structure stays valid.

**Test.** `refuses_a_copy_that_has_pages_of_two_commits`. The finder's script, which depends on the page layout, holds.
