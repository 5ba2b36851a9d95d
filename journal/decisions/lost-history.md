# A new device whose history is lost

This is the design of 0.1.0. Since the [roster log](roster-log.md), no timeout decides that a blob is lost.

## Problem

Every device in the group at send time is promised every sent blob. The independent promise check destroyed both holders of the
history before a new device had fetched it. That device had the later blobs, and withheld them for ever because their
predecessors were missing. Removing the lost devices did not help.

## Options

Argued on paper; only the last was built.

| Option | Result |
|---|---|
| Every author uploads its history before its later blobs are `sent` | A history above the 64 MiB quota stops the whole group's sends until the new device connects. All of it travels without forward secrecy. Once it is evicted, the same loss is back. |
| Show the later blobs at once, and the history when it arrives | Breaks per-sender order at every ordinary join. |
| Give the stream a floor at the join point | Acknowledgments are cumulative, so the device would count as a holder of records that it lacks, and a sleeper's copies could be released on one real holder. A fork below the floor cannot be resolved. |
| **Only the inbox skips; the records stay orphans** | Chosen. Acknowledgments, custody and pruning are unchanged, and a flag on each record keeps delivery exactly-once if the gap closes later. The cost is that those blobs cannot be pruned until then. |

## Decisions within it

- **A timeout is needed.** A destroyed holder and a sleeping one look the same. The skip is irreversible, so it takes the holder
  timeout, three times `release_after`, although pruned records are accepted after one. Silence is counted in separate periods, so
  one clock jump cannot cause either. The older timeout had been a plain deadline, which a backup with an open request had always passed.
- **The author says where the history ends.** Otherwise a device could not tell lost history from evicted blobs that were sent to
  it, and would show a gap in those. An adder passes its own boundary on, because a lost author never writes to the next device.
- **Holders serve orphans.** The next device would otherwise not get blobs that its adder shows.

## What went wrong on the way

- Naming orphans in statuses spread `waiting` for an unsent blob from one member to all, for as long as any member slept. A stream
  now has a separate mark for what the app waits for.
- The boundary was first a sequence number. In a simulator run, a new device then skipped into a clone's unsent branch below that
  number, and showed blobs that no other member could. It is now a position, and a later blob must follow it.
- An author restored from an old backup reuses the skipped sequence numbers for blobs that are promised. Lowering the skipped
  number for it let the old history in, out of order, when a holder returned too; a second model found that by reading. The author
  now names the first record of its new branch, and only that record's descendants are exempt.
