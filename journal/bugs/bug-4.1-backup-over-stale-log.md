# A backup is copied over a stale write-ahead log

## Found by

A model that tried failures reported for other SQLite applications.

## Symptom

A closed directory was backed up, the device was killed later, and the backup was copied over it. `recv` succeeded with 5 of 40
blobs, or the directory was unusable.

## Cause

A closed directory has no `device.sqlite-wal`, so the killed process's log stayed, and SQLite applied it to the older file. The
token counter came from the log, so the restore went unnoticed.

## Fix

Every commit stores an ID in the database's header, derived from the previous one. Before it connects, a process compares the
file's ID with those in the log. If the log neither follows nor contains it, the process takes SQLite's exclusive lock, checks
again, verifies the file alone, and empties the log. Files of 0.2.0 have no IDs, so `integrity_check` decides for them.

The notes app's `state.sqlite` had the same mistake. It now uses a rollback journal that is truncated and kept, so a backup replaces it.

## Cost

One more page in the log per commit, and a read of the log's frame headers at an open. One in 2^20 unrelated logs passes. A
mixture of two files of 0.2.0 that is structurally sound is not detected.

The notes app has three fsyncs per commit instead of one.

## Test

`sorrel-client/tests/damage.rs`: the three `opens_*backup*` tests, `refuses_backup_that_was_copied_over_an_open_database`, and
`keeps_the_log_of_a_process_*` for the opposite mistake.
The notes app has `opens_backup_that_was_copied_over_the_files_of_a_killed_process`.
