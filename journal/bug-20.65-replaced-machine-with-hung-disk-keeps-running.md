# 20.65 A replaced machine whose disk hangs keeps running, and disturbs the links of its successor

Open.

**Found by** a model that tested the fixes of group 8. It is a gap in the fix of 20.14.

**Symptom.** Both processes took over the peer links several times a second, and `status` was healthy in 13 of 30 samples. Sends succeeded.

**Cause**, read from the source. A node that is not the leader checks for a duplicate only before it proposes an incarnation, which it does once that is durable. It would also have to exit without the hung thread.

**Attempt.** None yet.

**Test.** `test_replaced_machine_with_hung_fsync_stops_beside_its_successor` in `regressions/tests/test_replaced_machines.py`, expected to fail.
