# 24.20 A stale answer and a restored backup cause a false loss report

**Found by** `deletion` seed 240003142. It needs no deletion.

**Symptom.** A member answers that it lacks a blob, and then gets it from the author. The relay loses its data, and the author's backup answers under the same ID that it lacks the blob too.
The device reports it as lost, and later gets it as a `Backfill`.

**Cause.** A new epoch discards all answers, because a member may have gained records from a device that is gone. A restore without tokens replaces a device without a new epoch.

**Fix.** Relay data loss discards the answers too, and so does the first news of such a restore. Every member is asked again. The first fix had only the second rule, and missed
a snapshot, which does not know that it is one.

**Test.** `restores::asks_a_member_again_once_a_backup_answers_for_its_original`.
