# The scrub of a damaged range exhausts memory

**Found by** a model that checked recorded histories against the promises.

**Symptom.** 16 MiB of damaged bodies aborted a node at every start, and 8 MiB filled its disk with log.

**Cause.** Each discarded cell logged the whole set of missing cells, whose limit was checked only in the next tick.

**Fix.** A scrub report is recorded once. Cells beyond the limit of 1,024 become one lost range per shard at once.

**Cost.** The node does not vote in that range until it has the cells again.

**Test.** `thousands_of_damaged_cells_take_little_log_and_no_rejoin`.
