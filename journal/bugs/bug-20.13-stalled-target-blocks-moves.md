# 20.13 A move to a node whose disk hangs is never cancelled

**Found by** a model that tested the operator's tools.

**Symptom.** `remove` of a healthy node had not ended after 150 s.

**Cause.** A move had no deadline: it was cancelled only if its target was silent, lost or not active.

**Fix.** The target reports the time since each transfer's last progress. The leader cancels a move after 20 s without any, whatever the cause, and avoids that
target for 15 to 120 s. A node with a stalled disk is no target, counts toward no quorum for a move, and is replaced after `replace_after_s`. So is a replica
whose join makes no progress for that long.

**Cost.** A fault of over 20 s discards the copies that it stops. A new leader restarts the timers. A target of 0.2.0 reports no progress, so only its silence
or an unwritable disk ends a move.

**Test.** `test_move_to_a_node_with_a_hung_disk_is_cancelled` in `regressions/tests/test_planner.py`, and
`restores_redundancy_whenever_possible_and_then_stops_moving` in `crates/sorrel-control/tests/planner_faults.rs`.
