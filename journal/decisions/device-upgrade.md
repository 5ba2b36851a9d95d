# Upgrading devices from version 1

## Problem

Version 1 has no agreed roster and no group secret: each device has a set of signed entries, and its mailbox may hold more.
Version 2 needs one first epoch, and a removed device knows everything from which its slot could derive.

## Options

| Option | Result |
|---|---|
| Link all devices again, and import only their data | No import of roster rules. A sleeper's undelivered cells, whose authors may be gone, are lost. Rejected. |
| Run both protocols until every member has upgraded | Keeps all 14,900 lines, and never ends while one member sleeps. Rejected. |
| Drain under the old rules, then agree in a slot that derives from the `Create` entry | Chosen. About 2,300 lines without tests, a third of them the old roster rules. |

## What the first draft got wrong

Each has a test in `import/tests.rs`.

- It skipped a first entry whose author it did not know, so two devices that were added concurrently started two logs. The
  entry now carries the additions from the founder to its author.
- It skipped an author whose removal the app had only requested. No other member knew of that, so they followed it. Now the device
  follows too, and then removes it.
- A member without the `Create` entry could not find the slot, and `add` did nothing for it. The first fix welcomed the members
  that had never sent a status; a random family then restored a backup from before its addition. The winner now welcomes every
  member, at 16 KiB each, a third of what an addition stores.
- It kept a removed author's records by sequence number, so that author could sign others with the same numbers. It now follows
  the hash chain from each kept head. Below a gap it keeps everything, because this device may be the only holder.
- It accepted entries after each pass over the cells, so a removal in a cell that became readable later could not void them.
- It waited for heads that a device had named after its removal.
- Version 1's cutoffs voided five `sent` blobs in a sleeper's mailbox, because a removed device had removed its remover. Nothing orders
  two mutual removals that arrive together, so both authors' records are now delivered, a thief's too.
- A skipped author reported `synced` for ever: in a random family, a mutual removal had voided its addition without its knowledge.
  A device that skips an entry now removes its author from that log, unless the author has taken the next slot.
- A removed device kept reading its welcome slot, where anyone with its card could have added it to a group.

## Evidence

- The stored device with entries in every table is imported with a crash at each commit, and by two processes at once.
- 600 random families ran the binaries of 0.1.0 (additions, removals, sleepers, evictions, pruning, restores, offline changes), and
  were upgraded in random order, with destroyed devices and further changes in between. Of their 6,215 blobs none was doubled or
  misordered. Five failed: three of the faults above, and the fork and the silent member below.

## What remains

- Members that lack a removal follow the removed device if it lacks it too and upgrades first. The others skip it and report
  `upgrade_conflict`. Following it and then removing it would give a thief the group.
- A backup that was restored before any copy was upgraded finds no token.
- Blobs that a one-sided removal voids under version 1's rules, and history whose pruned headers it had applied, get no loss report. Nor does a lost
  branch whose numbers the other branch covers, unless the device knows of the fork.
- A device that knows it is removed does not tell members that have missed that. They wait for it until it is removed by force.
- Nothing releases the cells in the old mailboxes of a device that never upgrades.
- The backlog is applied in one transaction, and ignores `max_assembled_blob_bytes`.
- The import deletes version 1's records of partial messages and redeposits unread, so no test opens `partial.txt` and `redeposit.txt`.
