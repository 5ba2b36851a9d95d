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

Two cases remain in which a device has no evidence of the wipe or of a later epoch: it has never had a token, or every member of its epoch is in that
epoch too. It gets `sent` until a member repeats the log (docs/protocol.md, "Relay data loss").

## Cost
After relay data loss, `sent` waits for every member, as `synced` does, and so `device send` fails while one is dormant. Uploads and delivery
continue. Each device repeats one claim and the seals of each epoch that it knows.

## Test
`removed_device_that_connects_first_gets_no_sent_and_is_told_later` and `backup_from_an_earlier_epoch_rejoins_a_group_that_has_recovered` in
`sorrel-simulator/tests/simulation/wipes.rs`.

On real processes: `test_removed_device_gets_no_sent` in `regressions/tests/test_relay_data_loss.py`.

The remaining case without a token is an expected failure: `device_that_was_removed_before_its_first_token_gets_no_sent`. A fix was not tried. Such a
device could read its welcome slot on each connection until it has a token.

## Oracle exemptions that are too wide
A model read these in the source. Each is open, and can hide a fault from random schedules.

| Exemption | Excess over the documented limit |
|---|---|
| `is_in_undetectably_old_epoch` | `has_had_wipe` is never reset, so it covers epochs that end after the wipe. It counts destroyed installations, and also skips `PrematureSent` and `check_delivered`. |
| `is_untraceable` | A damaged cell enables it without a wipe. Any installation of the uploader that lacks the blob suffices, so it can excuse 9.3. |
| `has_stranded_device` | One such device, even a removed one, excuses every convergence failure. The entry need not precede the wipe. |
| `check_fork` | After any wipe it accepts `forked` without two different rosters, and ends the `synced`, `sent` and convergence checks. It misses false and one-sided forks (20.52). |
| `has_partial_relay_loss` | It exempts every `synced` (20.51). |
