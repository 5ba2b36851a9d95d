# 73.5 `leave` after a replacement wakes no member

**Found by** a model that tested full disks and departures on real processes.

**Symptom.** Each `leave` was rejected until the only other member synced by itself.

**Cause.** The leave signs the deletion of the replaced blobs, and needs its acknowledgment. A replacement's deletion is silent.

**Fix.** It is not silent during a leave or a handover.

**Test.** `wakes_the_member_that_must_acknowledge_the_replacements_of_a_leaver`.
