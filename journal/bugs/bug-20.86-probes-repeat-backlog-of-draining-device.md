# 20.86 A sender uploads a backlog again and again while its recipient drains it in short syncs

## Found by

The simulator's `short-syncs` profile, which a model wrote with the fixes of group 12: seeds 3, 7 and 19 of the first 60.

## Symptom

A phone at 80 kbit/s lacked blobs after 60 syncs. Its mailbox kept receiving cells that it had acked days before.

## Cause

A device sends no status until it is drained. The tombstones of its acks expire between two syncs, so the sender's probe found unknown cells and a silent
peer. It took them for lost and repeated every unacknowledged copy, which kept the phone from ever draining.

## Fix

After such a probe, the outbox repeats copies only if those of its last repetition are settled (`Outbox::rewind_once`). It still polls the peer each time. A device that
notices the loss of its own mailbox repeats them regardless, and a new epoch allows another repetition.

## Cost

A slow recipient may still download a backlog twice. If the relay loses a dormant device's mailbox twice in one epoch, and the sender's own survives, the second
loss is repaired only when that device asks a holder. One singleton in `device-entries` 3.
Since [20.323](bug-20.323-second-unnoticed-loss-of-a-redeposit.md), the limit applies only to a mailbox with a token.

## Test

`short_syncs::sender_repeats_a_backlog_at_most_once_while_its_recipient_drains` and `schedules::delivers_every_blob_in_short_syncs`.
