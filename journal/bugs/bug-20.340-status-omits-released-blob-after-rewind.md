# 20.340 A status omits a released blob after the outbox has rewound

**Found by** the device simulator (`relay-wipe` seed 44001337), run by a model.

**Symptom.** A device was `synced` without a `sent` blob. Its mailbox had neither the copy nor a status that named it. Two other devices held the blob.

**Cause.** A status names the author's stream through the last blob that is `sent` or uploaded for that peer. An author can release a copy whose blob is not `sent`,
because another member's copy is unconfirmed. A probe that then found an unknown cell rewound the outbox, so the next status named a lower head, and replaced the status that had
announced the release. The repeated upload met the release's tombstones, so the relay confirmed it and stored nothing.

**Fix.** A status also names the blobs that this device has released, or is releasing, from that mailbox (`summarize_branch`). That includes a release
whose confirmation was lost and whose task was then cancelled, which the first fix had missed.

**Cost.** No request and no stored state. The peer waits for blobs that an earlier status had named too, and that have two holders.

**Tests.** `rewinds.rs` in the simulator's tests.
