# Devices exchange state, not commands

## Problem

Besides records, two devices must exchange acknowledgments, heads, roster entries, mailbox moves, key
exchanges, repair requests and custody shares. The relay reorders, duplicates and may lose cells, either
device may sleep for 18 months, and a sleeper's mailbox must not grow with that time.

## Options

These are arguments on paper. The measured results of the chosen design are in `docs/testing.md`.

| Option | Why not |
|---|---|
| One message type per purpose, each with its own acknowledgment and retry | Seven retry machines, and their messages pile up in a sleeper's mailbox. |
| Control messages as records in the signed stream | They would be kept and repaired forever, and a gap in the stream would block the request that repairs it. |
| One status per link that describes the current state and replaces its predecessor | Chosen. One retry rule covers everything: probe the status, and send a new one if it is gone unanswered. |

The cost is that a status repeats what has not changed, and that replacing an unread one must lose
nothing. `Obligation` keeps a property, such as "this is a poll", in every status until the peer echoes
one that had it.

## Consequences

- **Statuses use the identity secret, and only records use link keys.** The first plan put both under
  link keys, with a reset message for restored devices. A reply to a restored device must be readable
  without the keys that it lost, and an unauthenticated or replayable reset is a downgrade attack. Now
  each status lists the keys that its sender has, and only the newest status counts. The price is no
  forward secrecy for metadata that a device stores anyway.
- **Status counters follow the clock.** A plain counter would make every status of a restored device look
  old. With a wrong clock it still does, and the echo in the reply repairs that.
- **Acknowledgments go to the author only.** All to all is 2,450 cells per blob in a group of 50. Through
  the author it is 49 and 49, and none when data cells have room.
- **MLS and the Double Ratchet were rejected.** MLS needs an ordering service for commits, which would
  know the group. libsignal skips at most 25,000 messages, and a sleeper misses 110,000.

## Storage

The state machine uses one ordered key-value map with transactions, not a trait with a method per query.
The SQLite and memory implementations are then each a few dozen lines of logic, so the simulator runs the
same queries as a real client. Several processes share a directory by reloading the cached state when
another has committed. A leader process with a command queue was the alternative; it stalls the others
when the leader is suspended, which is the normal state of a phone app beside its notification extension.
