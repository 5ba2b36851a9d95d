# 19.3 Tests that failed once without a known cause

Open.

**Found by** models that ran the tests under load.

**Symptom.** `returns_space_of_pruned_blobs_to_file_system` failed once. The recovery from one survivor timed out once in about 85 runs. `recv` at 24 kbit/s
failed in 8 of 28 runs, and passed 28 of 28 on a repeat.

**Cause.** Unknown.

**Attempt.** Eight runs of the first test under load passed.

**Test.** The first two are ordinary tests. None can be an expected failure, since they almost always pass.
