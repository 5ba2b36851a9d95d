# 35.6 A failed `tune` takes effect at the next command

**Found by** a model that tested the operator's tools on 0.4.0.

**Symptom.** `tune --pause 24h` failed while no node answered. The next `status` applied the pause, and a dead node was not replaced.

**Cause.** The command saved the directory's record before it asked the nodes, and every command gives that record to them.

**Fix.** It fails before any write if no node answers. If nodes answer and none can store the settings, the error says that the directory has them, and how to undo that.

**Cost.** None.

**Test.** `regressions/tests/test_tuning.py`.
