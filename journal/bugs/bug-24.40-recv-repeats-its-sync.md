# 24.40 `recv` does not end behind a backlog while a member sends faster than the link

**Found by** one failure of `test_recv_ends_once_it_has_the_blobs_that_were_due` at a load average of 500. It is the remainder of [20.37](bug-20.37-calls-wait-for-faster-sender.md).

**Symptom.** On a link of 100 kB/s beside a sender of 150 kB/s, `recv` ended after 25 s and 45 s if it started 3 s and 6 s late, and not within 120 s if it started 12 s late.

**Cause.** After the drain, the due blobs arrive in order while later small ones open new gaps. The number of missing blobs does not fall, so nothing counted as
a step, and `sync_once` returned `Waiting` after 2 s. A short backlog hid that, because it arrived during the flush. `recv` then started another sync, whose
cutoff covered everything that had been sent meanwhile.

**Wrong guess.** A failover restarts the drain. Pauses of 4 s of the device, the gateway or all nodes caused no second connection.

**Fix.** Each record of a sync's cutoff is a step. `recv` calls `sync_until_complete`, which keeps one cutoff while it waits.

**Tests.** `sync_reports::due_blob_is_a_step_of_the_sync_although_later_blobs_open_gaps` and `test_recv_ends_behind_a_backlog_that_later_blobs_overtake`.

## The other failure of that run

`refuses_device_beyond_limit_until_one_is_removed` gave 49 consecutive roster changes the timeout of one call. They take 760 commits of the device and 5 s,
or 35 s beside 14 busy loops on one CPU, where no commit followed its predecessor by more than 0.9 s. Nothing stalls, so each change now gets the timeout.

## At a load average of 970

Both tests of `recv` failed once more, and passed in 22 s and 69 s with the same programs at a load of 120. Each second without a CPU adds 1.5 s of backlog, and each
new connection drains the whole mailbox again, because it has no arrival order. One failed run was still advancing, and the other had stopped at 170 blobs, as it does
during a new drain; neither was traced. These tests and `test_probed_uploads.py` now run at niceness -15 if they may. No limit has changed.

## On two cores beside eight busy loops

On fa92c3b5, `test_recv_ends_once_it_has_the_blobs_that_were_due`, `refuses_device_beyond_limit_until_one_is_removed` and `test_node_of_an_earlier_history_returns_after_the_upgrade` passed 30 of 30 runs each.
The three ran at once, in about 21, 12 and 56 s, while builds used the same cores. The first ran at its niceness of -15, so the loops slowed it least.
