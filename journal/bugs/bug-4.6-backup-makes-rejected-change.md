# A backup makes a roster change that its original rejected

## Found by

A model that checked recorded histories.

## Symptom

The original rejected a pending `leave`. Its backup later made the change, and removed the original.

## Cause

A rejection wrote nothing to the relay, so the backup found no foreign token and took itself for the original.

## Fix

A rejection is stored, and reported only once a later token is confirmed. An earlier backup finds that token foreign and rejects
its pending changes. A later one has the rejection.

## Cost

One more round trip per rejection. Two clones could still decide differently, until [68.2](bug-68.2-clones-decide-one-change-differently.md) refuted the argument below.

## Two executions

A device reads the same tokens in both, until it has reported its rejection:

1. No clone of it runs.
2. A clone has checked the tokens just before, finds the change permitted, and claims the slot while this device's token is in transit.

A slot for each rejection would order the two, but each rejected call would then begin an epoch for the whole group. The default stays: each decides alone, and the log gives them one roster.

## Test

`restores::a_backup_from_any_moment_makes_no_change_that_its_original_has_rejected`, and for the default `undecidable::clones_with_one_pending_change_share_one_roster`.
