# 22.100 A second restore of all data directories goes unnoticed

**Found by** a model that tested the start rule.

**Symptom.** All data directories were restored from a backup, started, and restored again. A device was then `synced` without five sent blobs and without a report, although the runtime and position files were intact.

**Causes.**

1. The first restore drew a new incarnation, which both files then held. A record of another incarnation never contradicted a disk.
2. The restored map gave the second loss the number of the first, so devices that had recovered once ignored the notice. Any loss between a backup and its restore had that effect.

**Fix.** A disk stores which processes its files could name when it drew its incarnation. Any other incarnation in a file contradicts it.
The files also keep the highest loss number. If the disk's map is below it, the node has the losses renumbered before it joins a shard without a majority of sources.

| Rejected option | Reason |
|---|---|
| Every other incarnation in a file contradicts the disk | The position file lags, so a power failure after a rejoin would cause a false loss notice. |
| A random history ID for each loss | Every device in a shard with an old loss would recover again after each loss elsewhere. |
| Loss numbers from the clock | 24 bits are too few, and correctness would depend on a clock. |

**Test.** `each_restore_of_all_disks_gets_a_higher_loss_number` in `sorrel-relay/tests/node/rollbacks.rs`, and `regressions/tests/test_repeated_restores.py`.
