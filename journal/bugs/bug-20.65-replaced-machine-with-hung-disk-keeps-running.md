# 20.65 A replaced machine whose disk hangs keeps running, and disturbs the links of its successor

**Found by** a model that tested the fixes of group 8. It is a gap in the fix of 20.14.

**Symptom.** Both processes took over the peer links several times a second, and `status` was healthy in 13 of 30 samples. Sends succeeded.

**Cause.** A node that is not the leader checked for a duplicate only before it proposed an incarnation, which it does once that is durable. Its exit would also
have waited for the hung thread.

**Fix.** A node with a stalled disk or an unregistered incarnation checks every 5 s. A node that has failed exits after 5 s, even if its store has not closed.

**Cost.** None. The kernel keeps the exited process as a zombie until the hung call returns.

**Test.** `test_replaced_machine_with_hung_fsync_stops_beside_its_successor` in `regressions/tests/test_replaced_machines.py`.
