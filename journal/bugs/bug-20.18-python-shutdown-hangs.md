# 20.18 Python's `shutdown` hangs while tasks send

## Found by

A model that tested the devices.

## Symptom

With two tasks that kept sending, `shutdown` had not returned after 20 s and 6,700 further sends.

## Cause

It waited for an empty send queue, which kept accepting sends. Kotlin did not hang, but also accepted sends after the call.

## Fix

In both, `shutdown` first makes later sends fail with `CLOSED`.

## Cost

Sends also fail after a `shutdown` that was cancelled.

## Test

`test_shuts_down_while_tasks_keep_sending`, and `rejectsSendsThatFollowShutdown` in `ClientTest.kt`.
