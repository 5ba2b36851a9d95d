# 11.5 Python dies of a signal at exit

## Found by

A model that tested the clients.

## Symptom

A program that ended with a pending call died of SIGABRT or SIGSEGV in 60 of 60 runs.

## Cause

The device's thread called into the finalizing interpreter, which ends such a thread with a forced unwind. So does a daemon thread's poll, and a credit source.

## Fix

`_exit.py` closes a gate for those callbacks, and waits for the running ones. It does so when `atexit` releases its handler, after all handlers have run, because
the app's own may still use a client.

## Cost

An exit waits up to 5 s for a running credit source. One that returns later, during the finalization, can still abort the process. The library exports `stop_callbacks`.

## Test

`test_exits_normally_while_calls_are_pending`.
