# 35.7 An old store does not open on a full disk, and an accepted output limit delivers no backlog

**Found by** a model that followed up other reviews.

**Symptom.** A node of 0.1.0 or 0.2.0 with up to 1 MiB free exited with `ENOSPC` at its upgrade. And with `connection_output_bytes` or `worker_output_bytes` at their minimum of 256 KiB, none of 20 blobs of 1 MiB arrived.

**Cause.** The new reserve file took the free space before the upgraded manifest was written, and keeps its last quarter for the log. The gateway closes a connection above its output limit, and a node may push
a subscription's whole credit of 2 MiB at once.

**Fix.** The manifest is written first, and uses an existing reserve only if that fails. Without any free block a node can log nothing, so it could not vote. It then says so, and opens the store once there is space.
Both output limits must be at least 4 MiB.

**Cost.** A gateway with a lower output limit no longer starts, and names the key.

**Test.** `regressions/tests/test_relay_limits.py`.
