# What a waiting call may report

`sync_once` answered `Synced` in 0.4 ms over a dead connection, from the cached state. A revoked token showed only after
the whole time limit, and so did `Waiting`.

## A fresh answer

| Option | Result |
|---|---|
| Ping, then use the cached state | Rejected on paper: it proves the gateway alive, not that the subscription is complete. |
| Always reconnect | Rejected on paper: a TLS handshake for every refresh, and uploads in flight start again. |
| Drain again on the same connection | Truthful, but a dead connection takes 20 s to time out, more than many background tasks have. |
| The same, and replace the connection after a quarter of the time limit in silence (chosen) | Between 1 and 10 s. |

The first version stopped watching at the first sign of life. Its test failed: a proxy acknowledges the request's bytes,
and that counts as progress. It now watches until the drain ends.

## `Waiting`

Returning at the end of the drain would make a new device's first `sync_once` report `Waiting` although its adder is
online and answers within milliseconds. So the call stays until 2 s pass without an arrival. Counting every cell
as one let a member that keeps sending hold up `recv` and `remove` without end, so statuses and blobs that enter the inbox
without closing a gap do not count.

## Time limits

A parameter on each Rust call would have broken every program, and Rust can cancel a future anyway. `with_time_limit`
returns a handle, which the bindings' parameter maps to.

The command line's timeout counts from the last progress. Counting every completed write made `recv` wait for ever in a
test with a `release_after` of 2 s, because a waiting device repeats its requests. Idle time between writes now adds up.

## Roster changes

Each call drains before it stores its change. Storing first would leave a change pending whenever the relay is
unreachable, and a user whose `remove` failed would not expect it to happen a week later.

## Loss reports

A second call for losses would have kept `InboxEntry` as it was, and let an app skip blobs without knowing. Rust has an
enum instead. The bindings keep their flat record with optional `data`, so a Python program works until its first loss,
and then fails visibly.

## Measurements

One run each of the tests in `crates/sorrel/tests/devices`, development build, on a shared machine.

| Case | Before | After |
|---|---|---|
| Peak anonymous memory of a sync with `with_low_memory`: 4 MiB blob, 16 MiB blob, 20,000 of 512 B | 19, 66, 21 MiB | 8.2, 10.5, 6.6 MiB |
| 7 bytes behind another sender's 8 MiB at 1 Mbit/s: live, from a backlog | 46 to 88 s, 72 s | 6.9 s, 0.7 to 2.3 s |
| Wake-ups a second of an idle `device run`, over 100 s | 61 | 0.6 |
| The same while it waits to be added, and reads its welcome slot every 2 s on average | | 6 |

The live test first ran at 16 Mbit/s with the byte limit of 1 Mbit/s. That was wrong: the credit is a few seconds of the
link, whatever its rate.

## An oracle for `sync_once`

The `Synced` of `sync_once` comes from a sync's own report, which ignores the gaps of later blobs. No simulator checked it, and its rule was a
copy of the device's that had lost one condition: the read of the import's join requests. The flush had likewise missed the checks for resurrected
cells and the removal of the will. A review found both by reading.

| Option | Result |
|---|---|
| Add the missing conditions to the copies | Rejected: the next condition would diverge too. |
| One function for each rule (chosen) | `derive_sync_state` takes whether gaps count. `is_busy` asks whether the flush's list of tasks is empty. |

The simulator now starts a sync after up to 30% of the operations. A separate random generator decides that, so each seed keeps its operations.
The first version of the check read the report after every commit, and took the old `Synced` of a directory that had since become a copy for
that copy's. The client reads it only at the end of a drain or a flush, and so does the check.
