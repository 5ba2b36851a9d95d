# 55.4 After a machine's replacement, growth can put a shard's majority into one zone

**Found by** a model that tested the fix of 52.1 on real processes. That fix has reopened this part of 32.11.

**Symptom.** With all nodes 77% full, one zone gets a node. When that zone fails, some sends are not confirmed. `status` warns.

**Cause.** `list_shrunken_zones` counted every removal for good, also one with a successor. `lacks_successor` in `planner_zones.rs` copied that rule, and so excused it.

**Fix.** A removal counts only until its zone has its earlier size, or the size that the other zones had at that time. No count is stored: a removed entry keeps its map version, and IDs ascend, which gives the sizes at that version.
The test's model records the real sizes instead.

**Cost.** If all of the newest nodes have changed since a removal, for example by losing their disks, that removal may stop counting. A full node of its zone then refuses appends instead of giving replicas to other zones.

**Tests.** `keeps_zones_while_a_full_cluster_grows_after_a_replacement` in `planner_zones.rs`, and `test_growth_after_replacement.py` on real processes.
