# 12.6 `prune` fails on a nearly full disk, and delays `suspend`

Open.

**Found by** a model that tested the clients.

**Symptom.** Pruning 40 MiB failed with 30 MiB free, and `suspend` took 4 to 8 s beside 220,000 blobs.

**Cause**, read from the source. One transaction deletes everything, and `secure_delete` writes each freed page to the log (`device/reading.rs`).

**Attempt.** None yet.

**Test.** `test_prune_needs_less_space_than_it_frees` in `regressions/tests/test_short_syncs.py`, an expected failure.
