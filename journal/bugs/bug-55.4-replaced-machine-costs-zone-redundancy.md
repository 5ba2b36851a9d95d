# 55.4 After a machine's replacement, growth can put a shard's majority into one zone

**Found by** a model that tested the fix of 52.1 on real processes. That fix has reopened this part of 32.11.

**Symptom.** With all nodes 77% full, one zone gets a node. When that zone fails, some sends are not confirmed. `status` warns.

**Cause.** `list_shrunken_zones` counts every removal for good, also one with a successor. `lacks_successor` in `planner_zones.rs` copies that rule, and so excuses it.

**Fix.** Open. A removal should count only while its zone is smaller than before it, which needs one stored count.

**Test.** `test_growth_after_replacement.py`, an expected failure. It waits 10 s for the moves, so a slow machine can pass it.
