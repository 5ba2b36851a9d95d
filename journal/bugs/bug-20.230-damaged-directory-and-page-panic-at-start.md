# 20.230 A node panics at its start if a run has a damaged directory and a damaged index page

**Found by** a model that tested the relay, with random damage to the runs of a stopped node (6 of 623 starts). The fix of 20.29 caused it, together with that of 20.113. No release has it.

**Symptom.** The node exited with status 101 while it opened its store, so all its shards were down.

**Cause.** `list_lost_cells` assumed that the directory assigns every entry to a mailbox. A reconstructed directory can end at the last intact cell, so a later damaged page gave
an index out of bounds. It also leaves a cell with a damaged body unassigned. Next to a damaged page, that made a gap with more bodies than entries, and their difference underflowed.

**Fix.** A run with a reconstructed directory names no lost cells. Such a list would be wrong even without the panic, because the directory omits the mailboxes that have no intact cell.

**Cost.** The other lost ranges in the same slice of the rebuild have no cell list either. The run's whole range was already recorded as lost without one.

**Test.** `store_opens_with_damaged_index_pages_after_the_end_of_a_reconstructed_directory` and `store_opens_with_an_unassigned_cell_after_a_damaged_index_page` in the store,
and `test_node_starts_with_a_damaged_directory_and_index_page_in_one_run` in `regressions/tests/test_damaged_pages.py`.
