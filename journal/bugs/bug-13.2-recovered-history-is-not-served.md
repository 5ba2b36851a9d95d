# 13.2 Recovered history is not served above 256 blobs, or is never requested

**Found by** a model that tested the device protocol.

**Symptom.** A new device got 0 of 300 blobs that an online member had recovered. A member that slept while a backup came and left never recovered its lost blobs.

**Cause.** A long range was read from the empty branch that the loss report had begun. Lost records were requested only from copies.

**Fix.** An answer reads a range from the branch that has its records (`transfers/answer.rs`). Since the fix of 2.3, every member that holds a lost record is asked for it.

**Cost.** None.

**Test.** `serves_a_long_range_of_recovered_blobs` in the simulator, and `test_recovered_history_is_served` on real processes.
