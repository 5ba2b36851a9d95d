# 24.201 The release of a deleted blob drops the acknowledgment in its cell

**Found by** the deletion scenario of `promise-check`.

**Symptom.** A device replies at once and deletes the reply. Its peer's blob stays `sent` until that peer's next probe.

**Cause.** An acknowledgment travels in the padding of a data cell. An eviction is announced by a status, which repeats it. The release of a deleted blob had none.

**Fix.** That release schedules an acknowledgment, which costs at most one status per deletion and member. Nothing else travels in a data cell.

**Test.** `deletions::acknowledgment_survives_the_release_of_the_deleted_blob_that_carried_it`.
