# 93.4 A new device with little space can stall behind pruned history

Open. It is a remainder of [48.1](bug-48.1-portions-behind-a-gap.md), and stalled earlier in the history before that bug's last fixes.

**Found by** a model that tested those fixes on real processes.

**Symptom.** Both members of a pair have pruned their first 192 and 266 blobs, and hold 30 MiB of later ones. A new tablet with 20 MiB free repeats `recv` and `prune`, and the members sync in between.
One stream gets neither `Lost` nor `Deferred`, and each pass stores 1 MiB more of it as orphans until the disk is full. That happened in 5 of 10 runs, and in 1 of 4 after the last change to [83.1](bug-83.1-repair-answer-fills-the-disk.md). All blobs arrive once space is freed.

**Cause.** Suspected, by reading: a pass admits the first message behind a leading gap. An answer that arrives from its end moves that gap's end down, so each pass admits another, and none applies.

**Attempt.** No fix was built. 33 simulated variants of that history all converged.

**Test.** None fails deterministically.
