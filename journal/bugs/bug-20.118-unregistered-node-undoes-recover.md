# 20.118 A node with an unregistered incarnation undoes `recover --lost`

**Found by** a model that checked recorded histories. Only its title survived, so the case was derived from the source again. It is a gap in the fix of 20.64.

**Symptom.** An erased node drew an incarnation while the control group had no leader, and then its disk hung. After `recover --lost` it became a joining replica again, which could not finish.

**Cause.** The fix of 20.64 retires only an incarnation that a map has had. And a proposal does not say whether it is older than the declaration.

**Fix.** A node draws another incarnation when its map starts to call it lost. The leader registers a lost node only if that node reports a writable disk, a map with the declaration, and
the proposed incarnation. The state machine is unchanged, so versions can be mixed.

**Cost.** One more empty commit per batch of registrations, and one report per lost node. A lost node that the leader cannot dial stays lost.

**Test.** `test_stalled_node_with_unregistered_incarnation_stays_lost` in `regressions/tests/test_recover.py`.
