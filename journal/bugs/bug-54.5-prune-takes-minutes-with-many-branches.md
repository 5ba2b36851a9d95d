# 54.5 `prune` takes minutes after scattered deletions were deferred

**Found by** a model that tested the fixes of 30.9 and 49.4 on real processes. Together they had caused it.

**Symptom.** With 300 deferred gaps, one call ran for over 338 s inside a write transaction.

**Cause.** Each deferral begins a branch. Each branch searched all earlier ones for a retained blob, once per path to them.

**Fix.** A step of `prune` reads each branch once, and propagates the pins.

**Cost.** A step still compares each pair of branches in memory.

**Test.** `test_prune_with_deferred_gaps.py`.
