# A flipped bit in `log-position` prevents the start

**Found by** a model that tested recovery.

**Symptom.** After a flip in the first byte the node exits with "format_version=3", also with an empty data directory. An unreadable file counted as absent, and a flipped position as true.

**Cause.** The file had no checksum.

**Fix.** Version 2 ends with one, and only a file with a valid checksum can have an unknown version. A damaged or unreadable file may have shown a rollback, so the disk is checked like a copy. The file is
overwritten only once the node votes, when the log has that conclusion.

**Cost.** That start needs every other replica that is not declared lost. 0.2.0 refuses the new file.

**Test.** `reports_damaged_and_unreadable_files_as_lost` in `sorrel-node`, and `unverified_disk_names_a_missing_replica_and_votes_once_that_is_declared_lost` in `sorrel-relay`.
