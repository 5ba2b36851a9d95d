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

None. After another signal the handover stays until the next process on the directory connects, because a running one cannot tell it from a success.

## Test

`test_online_holder_counts_after_its_handover_was_interrupted` in `regressions/tests/test_handover.py`.
