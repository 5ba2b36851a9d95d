# 20.117 A damaged or restored node refills a mailbox with removed cells

Open.

**Found by** a model that checked recorded histories, before devices released returned copies. Only its title survived.

**Symptom.** Evicted cells return to a dormant device's mailbox, which then refuses the group's blobs.

**Cause.** A node that is restored from a backup, or loses tombstones to damage, keeps its cells, because they may be the last copies. The other replicas' tombstones have expired, so they pull them.

**Attempt.** The following change is not in the code, because it has not passed all tests. That of 20.27: the authors release the returned copies again. It does not depend on how they returned.

**Cost of that attempt.** See 20.27.

**Test.** None yet.
