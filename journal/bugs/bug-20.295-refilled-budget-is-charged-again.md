# 20.295 After a raised refill rate, a full budget is charged its old usage again

**Found by** a model that tested recorded histories.

**Symptom.** An address was idle until its budget had refilled, and its next blob was refused.

**Cause.** A gap in 20.124. The saved entry kept the old rate, and was deducted again at each new connection of an idle address.

**Fix.** A starting gateway converts all entries to its rates.

**Cost.** None.

**Test.** `refills_a_saved_entry_at_the_current_rates`. The finder's script, which waits for 110 s, fails without the fix and holds with it.
