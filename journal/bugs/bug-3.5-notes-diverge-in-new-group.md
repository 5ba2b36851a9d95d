# 3.5 Notes diverge in a new group

## Found by

A model that tested the clients, and one that tested failures in the field.

## Symptom

A laptop that was two changes behind kept version 1, or a deleted note, for good after both devices were linked again.

## Cause

A change named only its parents, and a new group got only the heads. The laptop saw versions 1 and 3 as a conflict, while the phone knew 1 as replaced.

## Fix

Each blob lists the versions of its note that its sender knows to be replaced: the last 1,024, or 131,072 when the heads are sent again. The list follows
the change and is not part of its ID, so 0.2.0 reads the same change. A new version with those parents would have conflicted with concurrent edits.

## Cost

32 bytes per earlier version in each blob, at most 32 KiB for an edit. Changes from 0.2.0 have no list, and notes that have already diverged converge at their next edit.

## Test

`missing_changes::converges_in_new_group_with_device_that_is_behind`.
