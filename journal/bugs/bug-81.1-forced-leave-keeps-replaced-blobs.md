# 81.1 A forced leave keeps the replaced blobs on the other members

**Found by** a model that tested replacements on real processes.

**Symptom.** A device edits a note and runs `leave --force`. The other members keep both versions for good.

**Cause.** Replaced blobs wait for a batch, and only an unforced leave signed their deletion.

**Fix.** A forced leave signs it too, and waits until it is sent or refused.

**Cost.** Such a leave takes up to 16 s longer. If the deletion is not sent by then, it is lost like a queued blob.

**Test.** `test_forced_leave_sends_the_batched_replacements`.
