# 32.1 After a read error in an import, a node votes before its runs are durable

**Found by** a model that followed up a review of the store.

**Symptom.** A node's reads failed for a second while it imported a shard. It joined, voted and crashed, and then had 0 of 8,613 cells without noticing. A device was `synced` without a `sent` blob.

**Cause.** The log has no record of an import, so the import stays active until a manifest names its runs. `open_repair` removed it from the table, together with that wait, and kept its runs.
A repair that only retries its reads writes no manifest.

**Fix.** An aborted import loses only what it has not installed, and stays active like any other. One function ends imports (`end_durable_imports`). No cost.

| Other change of the runs without the log | Why no vote precedes its manifest |
|---|---|
| An import that ends, is closed by a map, or finds the disk full | It ends in that function. |
| The deletion of an importing or repaired shard | Every later record follows the deletion in the log, whose replay hides the old runs. The next import installs nothing before the deletion's checkpoint. |
| A repair's rewrite | The shard is faulty until its manifest is durable, and the join starts again afterwards. |
| A merge | Its output has the contents of its inputs, which stay until a manifest. |
| A salvage | The store opens after its manifest. |
| A crash of the process between a manifest's renames | The next start syncs the directory, and makes both files equal or removes the older. |

**Test.** `import_that_a_repair_ends_stays_active_until_its_runs_are_durable` in `sorrel-store`, and `regressions/tests/test_aborted_import.py`.
