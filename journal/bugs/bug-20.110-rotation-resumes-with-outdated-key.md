# 20.110 After a rebuild from a backup from the middle of a rotation, `rotate-key` leaves the devices locked out

**Found by** a model that tested the operator's tools.

**Symptom.** All three steps succeeded, and no device could send until a second rotation.

**Cause.** `start` took the backup's second key for that of an interrupted `start`.

**Fix.** `start` replaces that key if the running nodes have it and report that devices use a later one.

**Cost.** One status query. If no device has tried to connect yet, nothing shows the key to be outdated; `status` asks for another rotation once one has.

**Test.** `test_one_rotation_supersedes_the_keys_that_a_backup_lacks` in `regressions/tests/test_relay_restores.py`.
