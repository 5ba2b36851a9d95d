# 20.19 A note's later change is not applied after a loss

## Found by

A model that tested devices and apps.

## Symptom

Version 2 was reported as lost. The laptop kept version 1 of a note that the phone had deleted, with exit status 0.

## Cause

That of [3.5](bug-3.5-notes-diverge-in-new-group.md): without version 2, version 1 and the deletion were both heads.

## Fix

The list of replaced versions of 3.5.

## Cost

A device that has lost over 1,024 consecutive changes of one note still sees a conflict.

## Test

`missing_changes::applies_change_whose_parent_was_refused` has the same gap in a note's history.
