# 20.43 A notes backup from another device misses pruned own changes

## Found by

A model that tested devices and apps.

## Symptom

A backup from the old phone, restored on a new phone that had pruned its own change, lacked that note with exit status 0.

## Cause

The number of pruned own blobs was compared with the count that the directory had stored for another device.

## Fix

The stored count applies only if its ID is this device's, now or before a restore. Otherwise any pruned own blob is a [loss](bug-20.31-stale-notes-after-pruning.md).

## Cost

A directory from another device needs `--accept-loss` then, even if it lacks nothing.

## Test

`missing_changes::fails_for_pruned_own_change_that_backup_from_another_device_lacks`.
