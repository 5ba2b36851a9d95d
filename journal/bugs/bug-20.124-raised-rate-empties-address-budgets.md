# 20.124 Raising `address_bytes_per_s` empties the budgets of busy addresses

**Found by** a model that tested the changes to the relay.

**Symptom.** An address had used 5 of 32 MiB. After a restart with eight times the rate, its next blob was refused.

**Cause.** A regression from the fix of 18.2. The gateway saved the time until a budget is full, and converted it back with the new rate.

**Fix.** It saves the rate too.

**Cost.** 16 bytes per saved address.

**Test.** `test_raised_refill_rate_does_not_empty_an_address_budget`.
