# 20.2 Sequential edits make a conflict copy

## Found by

A model that tested devices and apps.

## Symptom

Version 2 was refused for the laptop's mailbox, and a third device's version 3 arrived first. The laptop kept version 1, and sent a conflict copy.

## Cause

`Synced` covers only `sent` blobs, so it does not show that a change's ancestors have arrived.

## Fix

The list of replaced versions of [3.5](bug-3.5-notes-diverge-in-new-group.md): version 3 names version 1.

## Cost

See 3.5.

## Test

`missing_changes::applies_change_whose_parent_was_refused`.
