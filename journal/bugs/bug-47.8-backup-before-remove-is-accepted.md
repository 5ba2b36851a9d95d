# 47.8 A backup from before `remove` is not refused

**Found by** a model that tested the operator's tools.

**Symptom.** In such a backup, `rotate-key start` wrote the new relay key into the removed node's directory, and asked for it to be copied out.

**Cause.** The comparison with the cluster looked only for added nodes.

**Fix.** A listed node that the map has as removed makes the directory outdated. `refresh`, or a repeated `remove`, updates it.

**Test.** `test_backup_from_before_a_removal_is_refused_until_that_is_repeated` in `regressions/tests/test_refresh.py`.
