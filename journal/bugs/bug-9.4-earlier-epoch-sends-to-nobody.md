# 9.4 After relay data loss, a removed device or a backup from an earlier epoch gets `sent` for blobs that reach nobody

## Found by
A model that tested recorded histories.

## Symptom
Neither was told of the later epochs in 90 to 120 s.

## Cause
Seals and entries were repeated only for a peer that was known to be behind. A confirmed copy counted as `sent` although the seal that would have
refused it was lost.

## Fix
A device that has lost its mailbox repeats its whole log, and stores its progress. It reports no blob as `sent` until every member has answered in its
epoch, which covers a removed device that connects before any member.

A device that has never had a token gets `sent` only once it has the heads. A copy may instead read its own entry back after its first token.
A backup whose whole epoch consists of backups reports a loss first (20.54), and waits (20.73).

## Cost
After relay data loss, `sent` waits for every member, as `synced` does, and so `device send` fails while one is dormant. Uploads and delivery
continue. Each device repeats one claim and the seals of each epoch that it knows. The first `sent` of a copy takes up to two more round trips.

## Test
`removed_device_that_connects_first_gets_no_sent_and_is_told_later` and `backup_from_an_earlier_epoch_rejoins_a_group_that_has_recovered` in
`sorrel-simulator/tests/simulation/wipes.rs`.

On real processes: `test_removed_device_gets_no_sent` in `regressions/tests/test_relay_data_loss.py`.

Without a token: `device_that_was_removed_before_its_first_token_gets_no_sent` and `copy_gets_no_sent_after_a_wipe_that_precedes_its_first_token`.
The oracle no longer exempts old epochs, untraceable blobs, stranded devices or partial losses.
