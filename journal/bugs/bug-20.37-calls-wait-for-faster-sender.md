# 20.37 `recv` and `remove --force` do not end while a member sends faster than the device's link

## Found by

A model that tested the fixes of groups 1, 3 and 11. It is the remainder of 11.1 and 11.3.

## Symptom

On a link of 100 kB/s, beside a member that sent a little more, neither had ended after 180 s, and `--timeout` did not expire. At 75% of the link both ended.

## Cause

A sync has no cutoff for missing blobs: later small blobs overtake later large ones, so there is always a gap, and its cells count as progress. The drain has none
either: the node pushes new cells first (`push_new_cells`), and its scan includes those that arrive ahead of it.

## Fix

- The node's passes omit the cells that arrive meanwhile, and new cells overtake waiting ones at most one for one, after the first 64 (`subscriptions/scan.rs`).
- A sync records what is missing once it is drained and has the heads, and is `Synced` when that has arrived (`history/cutoff.rs`). The device's own state is unchanged.
- A forced removal claims its slot after the token check of a new subscription, without a drain. The seal then stops the target, and the final drain reads the rest.

## Cost

Beyond 64, new small blobs share the link with a backlog instead of overtaking all of it. A node keeps up to 32,768 more cell IDs for a subscription that is behind.
A call still reads the later blobs that precede a small one which has overtaken its drain, and a removal all that was written before its seal.

`SyncReport` gains `is_roster_checked`.

## Test

`drains::drain_ends_beside_a_faster_writer`, and both tests in `regressions/tests/test_fast_senders.py`.
