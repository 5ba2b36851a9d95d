# 20.29 A damaged index page beside a dead node blocks a mailbox that is being written

Open.

**Found by** a model that tested the relay after the fix of 5.6.

**Symptom.** With one of three nodes dead and one flipped bit on another, sends failed and `remove` timed out. `recover --lost` with the dead node ends the wait.

**Cause**, read from the source. `forget_restored_ranges` compares the summary of the whole lost range with the one from before the damage. The node also pulls
cells that the intact replica has stored since, and then the two never match.

**Attempt.** None. A summary cannot show that one set contains another, and the node cannot tell a new cell from a restored one, because the page held the IDs. A weaker
comparison would let it vote without a confirmed cell.

**Test.** `test_damaged_index_page_heals_beside_a_dead_node_during_sends` in `regressions/tests/test_damaged_pages.py`, an expected failure. It depends on a race, and failed in 4 of 5 runs, so it may also pass.
