# 19.2 The load generator cannot tell slow from lost

Open.

**Found by** a model that read the project's own records.

**Symptom.** One run reported 8,486 lost blobs at its drain deadline, with devices still draining. They were never explained.

**Cause.** A blob that is undelivered at `drain_s` counts as lost, whether or not its recipient has become `synced`.

**Attempt.** None yet.

**Test.** None yet.
