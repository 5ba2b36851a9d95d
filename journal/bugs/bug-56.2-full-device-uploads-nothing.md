# 56.2 A device without one free page does not upload its accepted blobs

**Found by** a model that traced [56.1](bug-56.1-prune-fills-a-database-above-its-limit.md).

**Symptom.** `sync_once` reconnected about eight times a second until its time limit, and failed with `StorageFull`. The last 48 blobs stayed queued.

**Cause.** An upload stores a token, so only a status pass, which may use the reserve, could start it. A pass waits while the outbox is busy. With an empty mailbox it ended in its first commit, before the outbox had started an upload, or before the markers had been read.

**Fix.** Such a pass waits for the markers and starts the uploads before it decides to end. In 200 runs of that test's steps no sync looped. Two failed at once with the retryable `StorageFull`, and the next one uploaded the blobs.

**Limit.** A drained commit resets the backoff of passes even if it then fails. So a device whose drained commit needs a page that no pass writes still repeats passes quickly. No such case is known.

**Test.** `uploads_accepted_blobs_when_only_the_reserve_is_left` in the device simulator.
