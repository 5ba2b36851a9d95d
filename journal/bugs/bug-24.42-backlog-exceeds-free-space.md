# 24.42 A backlog of large blobs that exceeds the free space completes no blob

Open.

**Found by** the first version of the test of [24.41](bug-24.41-full-recipient-cannot-prune.md).

**Symptom.** With 3 MiB of room and 12 blobs of 500 kB in its mailbox, a device reports a full disk and has an empty inbox. Nothing is lost, and it continues once there is room.

**Cause.** A mailbox has no arrival order, so the fragments of all blobs arrive interleaved. The device stores and acks each. Live blobs arrive one by one.

**Attempt.** None was built. A full device could store only the fragments of one message per download of its mailbox. It cannot tell which message is next in its sender's order,
and the fragments that it has already acked keep their space.

**Test.** `receives_a_blob_of_a_backlog_that_exceeds_its_storage`, an expected failure.
