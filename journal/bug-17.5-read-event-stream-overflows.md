# 17.5 An event stream overflows although it is read

Open.

**Found by** a model that tested the clients.

**Symptom.** One acknowledgment of 20,000 blobs ended the guide's loop with `Overflowed`.

**Cause**, read from the source. One commit publishes an event per blob without yielding (`sorrel-client/src/worker.rs`).

**Attempt.** None yet.

**Test.** `test_event_stream_that_is_read_does_not_overflow` in `regressions/tests/test_client_limits.py`, an expected failure.
