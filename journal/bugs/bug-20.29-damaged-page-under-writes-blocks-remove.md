# 20.29 A damaged index page beside a dead node blocks a mailbox that is being written

**Found by** a model that tested the relay after the fix of 5.6.

**Symptom.** With one of three nodes dead and one flipped bit on another, sends failed and `remove` timed out. `recover --lost` with the dead node ends the wait.

**Cause.** `forget_restored_ranges` compares the summary of the whole lost range with the one from before the damage. The node also pulls
cells that the intact replica has stored since, and then the two never match.

**Fix.** The rewrite names the lost cells (`run/lost_cells.rs`). As in 20.113, a body's tag and one ID of its key give the other. Markers shift the bodies between the
mailboxes of a page, so a body has one candidate key per possible mailbox. The wrong ones are pseudorandom, and no replica has them. The node votes again once it has a cell or a
tombstone for one candidate of each body. A weaker comparison of summaries was rejected: it would let the node vote without a confirmed cell.

**Cost.** A second read of the damaged run's index, and up to 8,192 keys of metadata per rewrite. A node that cannot name its losses still compares summaries, and otherwise waits for the dead node or
`recover --lost`: above that limit or 1,024 damaged bodies, or if a page and one of its bodies are both damaged. So does one whose lost cell no live replica has.

**Test.** `damaged_index_page_heals_beside_a_dead_node_although_its_mailbox_has_changed`, `repair_names_each_live_cell_of_zeroed_index_pages`, and against an early vote
`damaged_index_page_blocks_reads_while_only_a_dead_node_has_one_of_its_cells`. `test_damaged_index_page_heals_beside_a_dead_node_during_sends` in
`regressions/tests/test_damaged_pages.py` had depended on a race; now the damaged node misses a write first.
