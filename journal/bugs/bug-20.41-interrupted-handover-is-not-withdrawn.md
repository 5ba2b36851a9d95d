# 20.41 An interrupted `handover` is not withdrawn

## Found by

A model that tested the holder rule and restores.

## Symptom

After Ctrl-C of `handover` beside a running `device run`, the other members did not count the device as a holder.

## Cause

A regression from 2.4. The command did not handle SIGINT, and a running process withdraws another's handover only at its first drain.

## Fix

SIGINT fails the call, as a timeout does, which withdraws the handover.

## Cost

None. For other signals, see [20.104](bug-20.104-other-process-withdraws-handover.md).

## Test

`test_online_holder_counts_after_its_handover_was_interrupted` in `regressions/tests/test_handover.py`.
