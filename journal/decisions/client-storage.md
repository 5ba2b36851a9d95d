# Client storage and threading

The device protocol needs an ordered transactional map with values from 50 bytes to 16 MiB, shared by
several processes, behind an async API that must not block the app's executor.

## Table layout

One run of a throwaway program on SQLite 3.55 (32 vCPUs of an AMD EPYC, ext4, load average 3): 999,000
keys and 1 GiB in commits of 3,000 keys, with seven 16 MiB values among them; then 20,000 scattered
reads and 500 one-key commits. WAL, `synchronous=FULL`, 16 MiB cache.

| Layout | Write | Read | One-key commit |
|---|---|---|---|
| Rowid table with a unique index, 4 KiB pages, `secure_delete` (chosen) | 9.9 s | 11 µs | 213 µs |
| The same without `secure_delete` | 9.5 s | 13 µs | 218 µs |
| The same with 16 KiB pages | 6.9 s | 15 µs | 315 µs |
| `WITHOUT ROWID` | 21.4 s | 55 µs | 257 µs |

That program deletes nothing, so it shows only that `secure_delete` does not slow inserts. 16 KiB pages
also save 8% of the CPU time of a large repair (`repair-throughput.md`), but most commits on a phone
are small, and each dirty page would write four times as much to flash. The default size stays.

## One thread per client

Argued on paper, not built twice. `spawn_blocking` per call would move the device between threads and
give no natural batch. A device thread with the socket on the app's runtime adds two queues, and needs
a runtime in every binding. The chosen design runs the load generator's loop, `Driver`, on a thread
with its own single-threaded runtime. Whatever arrives during one fsync is the next commit. Nothing is
read during a commit, which the socket buffer absorbs: decryption is 2% of a repair's CPU time.

## Several processes

- SQLite's busy handler polls, so a process that drains a backlog in back-to-back transactions can
  starve another. Waiters therefore hold a shared lock on `device.lock`, and a writer that sees it
  yields for 2 ms. A blocking turnstile was rejected, because a suspended waiter would stop everyone.
- Polling for foreign commits with a transaction would hold the write lock 50 times a second, and a
  process suspended at that moment would block the others. `PRAGMA data_version` needs no write lock.

## Noticing commits

Polling `data_version` every 20 ms woke an idle client 61 times a second, per group.

| Option | Result |
|---|---|
| Poll once a second | Rejected on paper: at the limit of one wake-up a second by itself, and a second late. |
| A FIFO or socket per process in the directory | Rejected on paper: copying the directory then blocks or fails. |
| Watch the write-ahead log | Rejected on paper: its writes precede the commit, which happens in shared memory. |
| Touch `device.lock` after a commit that wrote, and watch it with `notify` (chosen) | A poll every 10 s remains for a kill between the two. The watch starts after 50 ms of idleness. |

## Returning space

New databases use `auto_vacuum = INCREMENTAL`, which moves pages in place and needs no second copy. Running `VACUUM`
after each `prune` was rejected on paper: it needs twice the live data on a phone that is pruned because it is full. A
version 1 database needs one `VACUUM` to change its mode. That waits until a sixteenth of it is free.

## Suspension

A process that is stopped inside a write transaction blocks the others, and SQLite's lock cannot be taken from it. A probe
of that lock (`F_GETLK` in a loop, one run each on a busy machine) watched `sorrel device recv` with 60,000 blobs of 512 B:

| Lock held | Before | After |
|---|---|---|
| In an idle `run` | 0% | 0% |
| While printing a synced inbox | 67% | 2% |
| While draining and printing | 84% of 10.8 s | 65% of 3.4 s |
| Longest transaction | 1,386 ms | 160 ms (1,005 ms before the spool was applied in steps) |

| Option | Result |
|---|---|
| `suspend` and `resume` (chosen) | The only complete answer, since the system gives notice. It has its own queue, so it overtakes calls that wait for the lock. |
| Reads and `open` in a read transaction (chosen) | The second row above. They also work beside a stopped writer. |
| Wait for the lock once per batch, 10 ms at a time (chosen) | Before, each queued call waited its own 10 s, and `close` behind them. |
| Calls fail during a suspension | Rejected on paper: every inbox loop would need to handle the error, for a pause that the app cannot otherwise observe. |
| Take the lock at the first write, or buffer the writes | Rejected on paper: SQLite and the kernel are about two thirds of a drain's profile and need the lock anyway, and each conflict with a live process would drop the connection. |

The real-process test stops `sorrel device run` with `SIGTSTP`, whose handler calls `suspend`. Its first run found the
lock held: `kill(getpid(), SIGSTOP)` can return before the process stops, and the handler had already resumed. It now
waits for `SIGCONT`. Nothing was run on iOS.

## Assumptions about SQLite

Checked against the bundled source (3.55) and a trace of the fsyncs of `create` and `send`.

| Assumption | Finding |
|---|---|
| WAL mode with `synchronous = FULL` syncs the log at each commit, and the directory for a new log | True. |
| The log and the shared-memory file get the database's mode | True, and tested. |
| `PRAGMA journal_mode = WAL` fails if it has no effect | False: it returns the old mode. That is now an error. |
| What a connection reads is durable | False after a kill between a commit's write and its fsync: `walIndexRecover` accepts it and syncs nothing. A repeated key could be confirmed from it. `open` syncs the log. |
| Only directories that `create` made need a sync in their parents | False for one that the app had just made, or after an interrupted `create`. All ancestors on the file system are synced. |
| A failed commit changes nothing | Not after an I/O error, when recovery may still find it. The documentation now says so. |
| A full disk is `SQLITE_FULL` | False when the first connection extends the shared-memory file: `unixShmMap` returns `SQLITE_IOERR_SHMSIZE`. On a full tmpfs, `status` and `send` said "disk I/O error". That code now means a full disk. |
| A checkpoint syncs a recovered commit | Not reliably: it does nothing while another process is checkpointing, and its error had to be ignored so that a full disk opens. `open` now syncs `device.sqlite-wal` itself and reports a failure. If that fails for lack of space, the device opens for reading, and writes wait until a checkpoint has copied the whole log, since Linux reports success for a repeated fsync. |
| Closing a second descriptor of the log releases no POSIX lock | True: `unixOpen` sets `UNIXFILE_NOLOCK` on the log. The locks are on the database and the shared-memory file. |
| A process that already has the database open sees only synced commits | Almost: `walFrames` syncs before it updates the shared index. But a kill during a write of the index's header makes the survivor run recovery. So the first write transaction after another process's commit syncs the log too. That is one more fsync per change of writer, which was not timed. |
| A failed directory sync is reported | False: `unixSync` ignores it. `create` syncs the database's name itself; the log's name relies on SQLite. |
| Truncating the log is durable | False: `ftruncate` has no sync after it. The database is synced first, so a power loss can bring back erased values until the next `open`, and loses nothing. |
| A checkpoint is safe beside another process that restarts the log | True: it compares the log's salt again after taking its lock. |
| The notes app's database is as durable as the device's | False on macOS, and where WAL mode is unavailable. It now sets `fullfsync` and `synchronous = EXTRA`. No test covers either case. |

## Erasure

`secure_delete` overwrites a value only in the new version of its page. The old version stays in the
write-ahead log, and in the database until a checkpoint, which on a quiet phone can take weeks.

| Option | Result |
|---|---|
| The protocol tells the storage when it erases a secret | Rejected on paper: every place that drops a key, an offer seed or a fragment must remember to, and a kill between the commit and the checkpoint loses the request. |
| Truncate the log after every commit | Rejected on paper: two more fsyncs on the path of each send. |
| Truncate 2 s after a commit that finds the log not empty (chosen) | Has no state, so it covers other processes and kills. At most one checkpoint per 2 s, and none when idle. |

SQLite also moves rows when it balances pages. A throwaway program (40,000 random replacements and
deletions of values of up to 1 KiB, 6 seeds, `secure_delete` on) found 75 to 120 deleted values per seed
in the file with SQLite 3.40.1, and none with the bundled 3.55.0. So the client must not be linked against
an old system SQLite; `leaves_no_copy_of_erased_values_in_open_database_after_wal_truncation` checks this.

## Events

A bounded stream that stalls the device deadlocks an app that waits for `sent` without reading events.
A broadcast ring loses events when one commit delivers more blobs than it holds. So each subscriber
chooses a capacity, and its stream ends with an explicit overflow. Send receipts go through the same
stream, because with a separate channel `sent` could be printed before `queued`.

## What failed

- On a real full disk (a 2 MiB tmpfs) `recv` said only "device storage failed": the empty commit after
  the failed one cleared the cause. The error now stays until the client has caught up.
- A read failed with the received cells whose commit it shared. Reads now run between commits.
- A test waited for 2 MiB of repeated downloads on a full disk, passed once, and then timed out 11
  times: the reconnect backoff doubles after each failure. It counts connections now.
