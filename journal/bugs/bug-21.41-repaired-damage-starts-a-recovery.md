# 21.41 Damage that loses no cell makes devices wait for their dormant peers

Open.

**Found by** a model that reviewed the design. A passing test took 207 s, because it ignored that `recv` failed.

**Symptom.** With one flipped bit in each run's directory on all replicas, every blob arrives. But the recipient gets neither `synced` nor `sent` while its peer is offline, in 3 of 3 runs. Its message
was "waiting for the group's history".

**Cause.** A reconstruction cannot prove that it has found every cell ([20.113](bug-20.113-damaged-run-directories-erase-cells.md)), so the node notes the range as lost. On a majority, that is recorded as a loss
([20.233](bug-20.233-damage-to-all-copies-is-not-reported.md)), and the shard's devices recover.

**Fix, in part.** `Status::wait_cause` has the cause, and the message names it. The wait needs the store to prove a reconstruction complete, for example with a second copy of each directory. That was not built.

**Test.** `test_device_is_synced_after_every_damaged_run_directory_is_reconstructed` in `regressions/tests/test_damaged_pages.py`, an expected failure. The test before it checks the message.
