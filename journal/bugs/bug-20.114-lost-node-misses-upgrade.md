# 20.114 A lost node that has missed the upgrade deletes the last copy of a cell

**Found by** a model that tested the operator's tools. Only its title survived, so the case was derived from the source again.

**Symptom.** As in 20.70, but the lost node first returned with 0.2.0. It deleted its shard, and 4 of 8 sent blobs arrived.

**Cause.** The upgraded nodes sent it their map, and 0.2.0 deletes every shard that a map takes from it.

**Fix.** A node ignores a lost peer, and sends it no map, unless the link has shown that it runs 0.3.0 or has only the initial map. 0.3.0 starts each link with an empty delta, and 0.2.0 never sends one.

**Cost.** A lost node with its disk rejoins only once it is upgraded. A peer that still runs 0.2.0 gives it the map nevertheless, so the changelog says to upgrade stopped nodes before they start.
A replaced node of 0.2.0 that was not declared lost gets the map too, because its replacement had a majority of sources.

**Test.** `test_lost_node_restores_a_cell_that_was_damaged_before_the_upgrade[True]` in `regressions/tests/test_conditional_offers.py`.
Another reading of the title, two histories that 0.2.0 has begun, loses nothing: `test_node_of_an_earlier_history_returns_after_the_upgrade` also passes without the fix.
