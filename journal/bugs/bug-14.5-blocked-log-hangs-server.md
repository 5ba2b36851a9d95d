# 14.5 A blocked log pipe hangs a server

## Found by

A model that tested the programs under field conditions.

## Symptom

With a full pipe as its standard error, a node or gateway stopped serving at its next log line.

## Cause

Every thread wrote its log lines itself.

## Fix

`sorrel/src/logging.rs` queues them for a thread of its own, and drops and counts those that do not fit. Panics and the final error use that queue too, and an exit
waits at most 5 s for it, so a node whose fsync has failed still ends.

## Cost

A killed process can lose its last lines.

## Test

`closed_output::servers_run_and_stop_while_nothing_reads_their_log` in the cluster tests, and `logging::tests`.
