# 20.119 The documented restore cannot complete after nodes were replaced

**Found by** a model that tested the operator's tools.

**Symptom.** With an added node of three lost, `refresh`, `remove` and `add-node` each demanded another. With every listed node replaced, `refresh` reached none.

**Cause.** `refresh` needed the directory of every node in the map, and commands dialed only the nodes of `cluster.toml`.

**Fix.** A node that is declared lost needs no directory. Commands also dial the later nodes whose directories were copied back.

**Cost.** None.

**Test.** The two `test_restore_completes_*` in `regressions/tests/test_relay_restores.py`.
