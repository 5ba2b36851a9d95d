# 89.1 After a replacement in every zone, growth can put a shard's majority into one zone

**Found by** a model that tested the fix of [55.4](bug-55.4-replaced-machine-costs-zone-redundancy.md) on real processes.

**Symptom.** Three nodes were replaced by adding three and removing the old ones. When the nodes were 77% full, one zone got a node, and the other zones gave it replicas. After its loss, 2 to 4 of 16 groups got no `sent`.

**Cause.** `list_shrunken_zones` took the temporary size of two nodes per zone for the needed one. That had no effect until one zone grew.

**Fix.** After each removal, no zone needs more nodes than the largest one has. The model in `planner_zones.rs` has the same limit, so it excuses fewer moves.

**Cost.** None.

**Test.** `keeps_zones_while_a_full_cluster_grows_after_a_replacement_in_every_zone`.
