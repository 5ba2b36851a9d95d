# 20.26 Founders that lose their disks and their list of added nodes while cut off form a second cluster

Open. No fix is known that lets a new cluster start by itself.

**Found by** the model that fixed [6.3](bug-6.3-second-group-confirms-writes.md), of which this is the remainder.

**Symptom.** All founders start with empty disks and their directories as `create` wrote them, cut off from every added node. They confirm writes. When the
two sides meet, the cells of both survive, but until then a drain can end without a sent blob, and a slot can get two values.

**Cause.** The founders cannot tell this from the first start of a new cluster.

**Attempt.** Every node and the operator's directory record the added nodes, so it takes an outdated copy of that directory too.
An expiry time for the first start was rejected: it leaves the bug before that time, and after it an erased cluster no longer resumes by itself.

**Test.** `test_founders_without_any_record_of_added_nodes_confirm_no_write` in `regressions/tests/test_formation.py`, an expected failure.
