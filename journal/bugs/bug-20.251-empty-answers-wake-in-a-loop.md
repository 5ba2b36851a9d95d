# 20.251 Low-memory devices wake each other in a loop

**Found by** a model that saw 34 wake-ups in 2 minutes beside a refused blob above 1 MiB. Another reproduced such a loop in the simulator.

**Symptom.** A requester and an author woke each other until the author's app ran.

**Cause.** The requester knew of a blob that was still in the author's outbox, and too large for its process. An answer omits what the outbox is to upload, so it was empty.
It woke the requester all the same, whose new process had no backoff, repeated the request, and woke the author.

**Fix.** An answer that neither carries nor lacks a record wakes nobody. The upload from the outbox has its own wake-up.

**Cost.** After such an answer, a suspended requester asks another holder only at its next sync.

**Test.** `wake_ups::stops_waking_low_memory_devices_for_a_blob_that_only_the_app_can_upload`.
