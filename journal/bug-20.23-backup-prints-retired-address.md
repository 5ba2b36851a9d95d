# 20.23 A backup from before `set-public-address` or `add-notifier` is not refused

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** `refresh` and `rotate-token` printed a URL with the retired address.

**Cause**, read from the source. The address is only in `cluster.toml`, and gateways report neither it nor their notifier (`cluster/diagnosis.rs`).

**Attempt.** None yet.

**Test.** `test_restored_backup_does_not_print_a_retired_address` in `regressions/tests/test_health.py`, an expected failure.
