# 50.4 A node that refuses a foreign `state_directory` has already created its store

**Found by** a model that tested the fixes of group 35.

**Symptom.** With the right credentials, as the error advises, the node then exited because its new store had another key.

**Cause.** The check of [35.5](bug-35.5-pods-of-the-chart-do-not-start-or-balance.md) followed the opening of the store.

**Fix.** It is part of the configuration's check, so it precedes every write, and `--check` runs it.

**Test.** `regressions/tests/test_foreign_state_directory.py`.
