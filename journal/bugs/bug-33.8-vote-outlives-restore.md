# 33.8 A vote outlives its voter's restore, and two clones decide one change differently

Open.

**Found by** a model that reviewed the fault model's exceptions.

**Symptom.** A coordinator's clock stands still while a voter is restored, so a confirmed write is on a minority until repair. And of two clones with one pending roster change, one reports a rejection while the other makes it. Neither was staged on real processes.

**Cause.** A vote does not name the generations that its sender knows. A clone rejects an inherited change without a claim that the other would see.

**Attempt.** None was built. Votes could carry those generations. A device could claim an empty entry before it rejects any change of an earlier process.

**Test.** None fails. `undecidable::clones_with_one_pending_change_share_one_roster` asserts that the group keeps one roster.
