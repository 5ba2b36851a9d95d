# 33.8 A vote outlives its voter's restore

**Found by** a model that reviewed the fault model's exceptions.

**Symptom.** A coordinator's clock stands still while a voter is restored, so a confirmed write is on a minority until repair. It was not staged on real processes.

**Cause.** Only the coordinator's clock voided the vote of a process that had ended.

**Fix.** A vote, and the seal of a majority read, names for each replica the last process that its voter has heard, by 14 bits of its `boot_id`. Two votes count together only if they agree on both voters.
A restored node pulls only from peers that have heard its new process. So a write that the pull has missed gets a vote that does not count beside the old one, and the coordinator asks both again.

The review expected an fsync at each start. None is needed: a partner that restarts drops all its partners, and hears each again before it names it.

**Cost.** 8 bytes per vote with three replicas. A write that overlaps a voter's restart can take one more tick. The wait of 2 s before a start's pulls stays, for the one restart in 16,383 that draws the same tag.

**Test.** `suspended_coordinator_counts_no_vote_from_before_a_restore` in the relay simulator, which confirms a write on one disk without the tags. In the model of the start rule no vote expires any more, and `VoteNamesProcesses` has a counterexample.
