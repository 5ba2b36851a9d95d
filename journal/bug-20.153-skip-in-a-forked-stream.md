# 20.153 The simulator reports a premature `synced` after a skip in the stream of a restored sender

Open.

**Found by** the device simulator (`relay-wipe` seed 150091, one of over 20,000), run by the model that fixed 20.74.

**Symptom.** After the group had recovered, a copy skipped pruned history of a sender that had a copy too, with a range and a report without a size. It
was later `synced` without a blob for which the oracle accepted neither report.

`lifecycle` seed 9300594, one of 4,000, fails with the same verdict and without relay data loss: a copy of a copy is `synced` after a report without a size.

**Cause.** Not diagnosed. The fault may be the skip's or the oracle's.

**Attempt.** None.

**Test.** `copy_that_has_skipped_history_of_a_forked_stream_is_not_falsely_synced` in `sorrel-simulator/tests/simulation/wipes.rs`, an expected failure. It runs the seed,
whose schedule can change with the protocol.
