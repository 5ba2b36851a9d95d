# Retries of a refused copy use up the sender's credit

**Found by** a model that tested the operator's procedures, from a suspicion in 19.6.

**Symptom.** Beside a full dormant mailbox, each `recv` of the sender cost 128 KiB. After 130 syncs an allowance of 16 MiB was gone, and the returning recipient got 1 of 6 blobs.

**Cause.** Every connection retries one cell of a refused upload. It redeemed the usual first range for that, and forfeited the rest. The refusal of a repair answer was not stored, so each process began that with a full window.

**Fix.** A redemption for such retries alone covers exactly their cost, and starts no prefetch. Refusals of transfers are stored, as those of the outbox are.

**Cost.** One more redemption when a refusal ends, and one more entry in `device-entries` 3. A retry still costs its cell, 1.1 KiB: the answer is sealed, so the gateway cannot refund it.

**Test.** `test_retry_of_a_refused_copy_costs_one_cell` and `test_retry_of_a_refused_repair_costs_one_cell`.
