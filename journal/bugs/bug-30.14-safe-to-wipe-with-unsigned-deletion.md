# 30.14 A device is `safe to wipe` with a deletion that it has not signed

**Found by** a model that tested deletions on real processes.

**Symptom.** A full mailbox kept a blob from being `sent`, so the deletion behind it was not signed. `handover` succeeded, and the successor kept the deleted blob.

**Cause.** Only signed records counted as exclusive.

**Fix.** Due deletions count in `exclusive_count`, and so block `leave` and a handover. A handover also makes the batched replacements due.

**Cost.** A handover waits for such a deletion to be signed, and so for the earlier blobs to be `sent`.

**Test.** `test_refused_deletions.py`, and the oracle's rule "dropped deletion".
