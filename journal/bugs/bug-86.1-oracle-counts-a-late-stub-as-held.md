# 86.1 The oracle calls a report false whose blob another member has just rebuilt as a stub

**Found by** a model that ran `notes` seed 81033720, which failed with "false loss".

**Symptom.** A new device reported a range as `Lost` whose first blob was deleted. In the same step another member's inbox got `Erased` for that blob.

**Cause.** The oracle was wrong. That member had deferred the range, and had answered that it lacked it. It built the stub from a deletion only when its own gap ended in a loss. Nobody had the blob's bytes.

**Fix.** A member is no holder of a deleted blob that it has deferred and whose bytes it lacks, if its own lost range begins right behind it.

**Test.** That seed, which needs commit bbbe2fb5 for its schedule. It passes there with this change.
