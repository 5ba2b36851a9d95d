# 20.221 An interim status ends a head request that was never delivered

**Found by** a model that tested recorded histories, from the source. The device simulator reproduced it.

**Symptom.** A device was `synced` without a `sent` blob. Its head request had been lost, and a low-memory process had then sent an interim status.

**Cause.** Any status counted as the answer if its sender had seen the request's counter or a later one. An interim status has a later counter and does not ask.
So the answer did not name the blob, and the device deleted its acked fragments.

**Fix.** An interim status makes the open request unsent (`reassembly/head_requests.rs`).

**Cost.** One more full status when the app next runs.

**Test.** `fragments::keeps_fragments_if_an_interim_status_follows_a_lost_head_request`.
