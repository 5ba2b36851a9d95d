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

One more round trip per rejection. Two clones that both run and decide within the same round trip can still decide differently.

## Test

`restores::a_backup_from_any_moment_makes_no_change_that_its_original_has_rejected`.
