# 22.40 A suspended process makes another fail with "locking protocol"

Fixed.

**Found by** `loses_nothing_when_busy_process_is_suspended_at_random_points`, once in 1,900 runs on contended cores.

**Symptom.** Beside a suspended process on the same directory, a send failed after about a minute with `locking protocol`, instead of the lock timeout. Nothing was lost.

**Cause.** A process that stops while it updates SQLite's shared index of the write-ahead log blocks readers too. SQLite retries for 10 s, and then returns
`SQLITE_PROTOCOL`. Only `SQLITE_BUSY` counted as a lock conflict, so the worker continued with its commit, and each statement waited again.

**Fix.** Both codes are lock conflicts everywhere. The check for a stale log also starts its timeout at the first conflict, since one slow attempt could use it up.

**Rejected.** A VFS with shorter sleeps would honor a `lock_timeout` below 10 s. It needs unsafe code, and a process that is only preempted could then fail another's commit.

**Wrong guess.** The erasure of the log and the copy detection were suspected, and are not involved.

**Test.** `reports_lock_timeout_beside_process_suspended_in_update_of_wal_index`.
