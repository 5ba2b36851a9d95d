# 20.331 A torn backup that overwrites its own directory is `synced` with a gap

**Found by** a model that tested the changes to the device's storage.

**Symptom.** That of 20.299, if the backup is from the directory's last process and is copied over the same files, or if a release before 0.3.0 wrote it.

**Cause.** Only a changed instance ID started the verification, and only a database with a digest was verified.

**Fix.** An open verifies the database unless its change time is the one that the last checkpoint left. [Copy detection](../decisions/copy-detection.md) has the options.
An older database has no such time, so its first open runs SQLite's integrity check. Until its entries have been upgraded, each open also requires that the
inbox and each stream end where their counters say (`sorrel-sync/src/device/torn_copy.rs`).

A phone of each old release received 40 notes. Each pair of consecutive databases was joined at every page boundary, and `status` ran on each result:

| Copies | Of 0.1.0 | Of 0.2.0 | Opened by 0.3.0 | Opened now |
|---|---|---|---|---|
| With the entries of one commit | 47 | 42 | 89 | 89 |
| With a damaged structure | 189 | 261 | 365 | 0 |
| With a valid structure, and entries of both commits | 11 | 10 | 21 | 0 |

**What has no fix.** An old copy can have the token counter of the later commit, and the inbox, the streams and the records of the earlier one. A whole database whose
last sync has acked only a status has the same entries. Refusing both, or waiting for a peer, would stop every upgrade, so both open. The copy gets the blob after its
sender's next status. None of the 560 copies was of this kind.

**Cost.** A `chmod`, a power loss, a kill during a checkpoint and the upgrade each cause one needless verification, which also fails on damage (20.332).

**Test.** `refuses_a_copy_of_two_commits_that_overwrites_its_own_directory` and `verifies_no_database_that_only_checkpoints_have_written`.
`refuses_version_2_entries_of_two_commits` also has the copy that opens.
