# 20.3 `send_batch` overtakes an earlier `send`

## Found by

A model that tested the devices.

## Symptom

In Python, a batch was numbered before a `send` that had been called first.

## Cause

`send` waited in the binding's queue, and `send_batch` went directly to the library. Kotlin did the same.

## Fix

In both, a batch is an entry of that queue, with a call of its own.

## Cost

A batch waits for the commit of the sends before it, and a cancelled one is still sent. Kotlin copies its blobs.

## Test

`test_numbers_sends_and_batches_in_call_order`, and `numbersSendsAndBatchesInCallOrder` in `ClientTest.kt`.
