# 76.2 A device with little space or memory discards a `sent` deletion

**Found by** a model that tested the fix of [49.1](bug-49.1-headless-remover.md) on real processes, which had caused it. No release has it. Its case with low memory is 76.3.

**Symptom.** A phone deletes, sends a large backlog or a large blob, and deletes twice more. Its backup removes it. The dormant laptop is then `synced` with the first deleted blob, and reports that deletion as lost.

**Cause.** Only the last deletions have markers, and the check followed the parents from there. That path ended at a blob that was applied behind a deferral, or was not assembled.

**Fix.** Each deletion names the previous one, and the check follows those names too.

**Cost.** About 100 bytes per deletion.

**Test.** `marked_deletion_proves_earlier_ones_across_a_gap` in the simulator's tests.
