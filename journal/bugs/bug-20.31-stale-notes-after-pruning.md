# 20.31 The notes app exits with 0 while it lacks pruned changes

## Found by

A model that tested the clients, as part of [3.4](bug-3.4-pruned-cursor-is-accepted.md).

## Symptom

After one error about pruned changes, later runs succeeded with stale notes.

## Cause

The run saved the new cursor, and no record of the loss.

## Fix

The loss is stored before the cursor. Every run syncs the rest and fails, until `--accept-loss`. The error says how to get the notes from a peer.

## Cost

A new option, and version 3 of `state.sqlite`. The app does not fetch the changes itself, and cannot tell whether the directory really lacks any.

## Test

`missing_changes::fails_for_pruned_changes_until_loss_is_accepted`.
