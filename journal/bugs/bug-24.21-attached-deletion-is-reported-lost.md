# 24.21 A device reports a deletion as lost that it has stored

**Found by** `deletion` seed 240001496.

**Symptom.** An author attaches its deletion to a repair answer, and is destroyed before it has uploaded that record. The recipient erases the blob and reports the deletion as lost.
The other members keep the blob. The deletion was never `sent`.

**Cause.** An attachment stayed outside its stream even where its own record was the end of a gap.

**Fix.** After a drain, such a deletion enters its stream as a stub does, and repair then spreads it.

**Test.** `attached_deletion_enters_its_stream_once_a_member_names_it` in `device/send_tests.rs`.

Seed 240003984 of the same sweep was an error of the oracle. A member had deleted a blob before it was `sent`, so its author skipped the remaining copies. The oracle demanded an `Erased` entry
before `synced` from a device that had read the deletion. It now demands that entry only at convergence.
