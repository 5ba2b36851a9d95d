# 17.5 An event stream overflows although it is read

**Found by** a model that tested the clients.

**Symptom.** One acknowledgment of 20,000 blobs ended the guide's loop with `Overflowed`.

**Cause.** One commit publishes an event per blob without yielding (`sorrel-client/src/worker.rs`).

**Fix.** The events of one commit take at most a sixteenth of the capacity.

**Cost.** A stream that is not read holds up to 16 large commits before it ends.

**Test.** `holds_sixteen_commits_of_any_size` in `sorrel-client`, and `test_event_stream_that_is_read_does_not_overflow` in `regressions/tests`.
