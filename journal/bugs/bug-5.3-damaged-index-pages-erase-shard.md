# Different damaged index pages erase a shard everywhere

**Found by** a model that tested the relay's core.

**Symptom.** One flipped bit per replica erased all 6,200 cells of a shard.

**Cause.** A node deleted the whole shard for one page. Its copy then read the damaged pages of the others, which did the same.

**Fix.** The store rewrites the shard with every intact entry and record, and durably notes the affected mailboxes before it installs the result. There the node
neither votes nor counts toward a read until it has the same cells again, or has pulled from every node that may have them.

**Cost.** One rewrite of the shard, with space for it, during which this replica does not vote in it. A lost page of tombstones can bring back up to 100 cells, unless the mailbox is empty.

**Test.** `replicas_with_different_damaged_index_pages_repair_each_other`, `damaged_index_page_costs_only_its_cells_whenever_the_power_fails`, and the
simulator's fault `scattered-damage`.
