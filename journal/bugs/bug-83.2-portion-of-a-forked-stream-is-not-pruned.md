# 83.2 A portion of a forked stream is never pruned

**Found by** the new progress check of the `sized-disks` profile (seed 83100169), which a model wrote.

**Symptom.** An author and its clone have both written under one ID. A member whose backlog from that ID exceeds its free space gets one portion, and `prune` frees nothing. Nothing is lost.

**Cause.** The author's status names a head that the member lacks, and the number through which the member has acknowledged its ancestors. In a stream with two branches, the member did not take that number for a record.

**Fix.** It does if the number is unambiguous. The invariant: a device acknowledges only records that it has applied or reported as lost. So if exactly one applied record has that number, and no loss report covers it, that record is the ancestor.
A device that may be a backup still uses no such number.

**Cost.** None.

**Test.** `prunes_its_portions_of_a_forked_stream`.
