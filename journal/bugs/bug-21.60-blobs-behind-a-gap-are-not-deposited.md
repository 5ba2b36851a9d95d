# 21.60 The last holder deposits no blob that it holds behind a gap

**Found by** the simulator's `last-holder` profile, in 1 of 2,500 seeds.

**Symptom.** A device has a blob, but not an earlier one of its sender. The two members that had both evict a dormant member's copies, and are destroyed. The device stays online and deposits nothing,
so its own destruction loses the later blob too. The dormant member waits, and then reports both as lost.

**Cause.** Redeposits, like acknowledgments and releases, are ranges of a branch. A record behind a gap is on no branch until the gap is filled or reported as lost, and that report needs the dormant member's answer.
The source of 0.3.0 has the same limit. Such a blob does count as `exclusive`.

**Fix.** Such records get a redeposit of their own once their author is gone and no reliable member has acknowledged them (`transfers/orphans.rs`). It goes last, and starts over when they change.
When they join a branch, it becomes that branch's redeposit, and is released like one. Extending a branch's range past its head was rejected: it would confirm the gap, and then skip its records if they arrive.

**Cost.** One singleton. Those cells stay on the relay if their owner is removed while the gap lasts. Of two such records with one number, which takes a fork, only one is deposited.

**Test.** `redeposits::deposits_a_blob_that_it_holds_behind_a_gap` and `releases_a_blob_that_it_has_deposited_behind_a_gap_once_a_holder_returns`.
