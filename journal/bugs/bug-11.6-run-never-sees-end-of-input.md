# 11.6 `run` never sees the end of a long input

## Found by

A model that tested the clients.

## Symptom

On a device that was not added, `run` with more than 1,025 sends printed nothing and never exited.

## Cause

The reader blocked on its full queue before it reached the end. The writer of a pipe then blocks too, so the end cannot be detected without reading.

## Fix

`run/spool.rs` keeps the waiting sends in a file without a name, under a key that stays in memory. A higher limit would have moved the hang, and errors at a limit
would have broken programs that add the device later.

## Cost

Disk space in the device's directory until the addition, about as much as the outbox then needs.

## Test

`run_protocol::reads_long_input_to_its_end_before_the_device_is_added`.
