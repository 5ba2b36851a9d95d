# 52.1 After the removal of a dead node, a half-empty cluster refuses sends

**Found by** a model that tried to break the fix of [32.11](bug-32.11-growth-puts-majorities-into-one-zone.md). That fix caused it, and no release has it.

**Symptom.** Of six nodes in three zones, one died and was removed. Its zone peer reached 80% and refused sends, while the other four had 39 to 48%. That is [16.1](bug-16.1-dead-node-fills-zone-peer.md) again.

**Cause.** A replica may cross zones only if its own has lost a node, and a removed node no longer counted.

**Fix.** It counts while its zone has fewer nodes than another.

**Rejected.** The node counts alone would let a full cluster that grows one zone at a time put majorities into that zone.

**Cost.** The map does not say when a node was removed. So a zone that has once replaced a machine counts too while another zone has grown ahead of it. Its nodes above 75% then give replicas to other zones, with the warning of `status`.

**Test.** `test_removed_zone_peer.py`. The check of each move in `planner_zones.rs` permits this case.
