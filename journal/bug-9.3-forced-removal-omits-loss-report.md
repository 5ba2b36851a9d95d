# 9.3 After relay data loss, a forced removal ends the wait without a loss report

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** `recv` succeeded with neither the 5 sent blobs nor a loss report.

**Cause**, read from the source. `is_mailbox_lost` is cleared once all remaining peers have answered, also if there is none, and nothing appends a loss (`components.rs`).

**Attempt.** None yet.

**Test.** `test_forced_removal_of_the_only_holder_causes_a_loss_report` in `regressions/tests/test_relay_data_loss.py`, an expected failure.
