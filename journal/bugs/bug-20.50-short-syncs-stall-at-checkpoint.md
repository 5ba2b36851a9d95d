# 20.50 After a roster change, short syncs that sufficed before never reach `sent` or `synced` again

## Found by
A model that tested the fixes of group 9.

## Symptom
A phone synced for 9 s at a time over a round trip of 2 s, which sufficed for `sent`. After another member had removed a device, every sync printed
only `queued`. The fix of 9.1 caused this, so no release has it.

## Cause
Until a token was confirmed in the new epoch, each connection read the checkpoint before the current mailbox. With that extra round trip, the sync
ended after the token was sent and before its confirmation arrived, and stored no progress.

## Fix
The device stores the epoch in which it has sent a token (`sorrel-sync/src/reader.rs`). Its next connection reads the current mailbox first. A token
there was written after a check of the checkpoint, so it replaces that check. Without one, the device discards the push and reads the checkpoint.

## Cost
One more singleton on the device's disk, and one more subscription after a token that never arrived. The token must still reach the relay once, so a
link that drops the last request of every sync needs syncs that are half a round trip longer than in 0.2.0.

## Test
`session_length_that_sufficed_for_sent_still_suffices_after_a_roster_change` in `sorrel-simulator/tests/simulation/wipes.rs`.
`waits_after_a_wipe_that_precedes_its_first_token_in_an_epoch` covers a wipe after the token was sent.

## Related
The finder's own test, which sends a new blob in every sync, then met [20.57](bug-20.57-short-syncs-never-reach-sent.md).
