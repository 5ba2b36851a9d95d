# 57.6 The simulator's check of dormant members lets a removed device add one

**Found by** `deletion` seed 57300443, which fails with "rejection=Removed". Seeds 58002061 and 58003104, each a "stalled member" that is removed, have the same pattern.

**Cause.** Read from the trace. A device had claimed the removal of another, and was destroyed before any seal. Such a claim takes effect with the next change, as the convergence check allows. The check of dormant members then chose its target as an adder, and expected a success. The devices behave as specified.

**Fix.** That check is skipped if the removal of a synced device was requested and never rejected. The devices are unchanged.

**Test.** Both seeds, in `dormant_check_does_not_start_with_an_unfinished_removal`.
