# 20.23 A backup from before `set-public-address` or `add-notifier` is not refused

**Found by** a model that tested the operator's tools.

**Symptom.** `refresh` and `rotate-token` printed a URL with the retired address.

**Cause.** The address was only in `cluster.toml`, and gateways report neither it nor their notifier (`cluster/diagnosis.rs`).

**Fix.** Both commands store the address, with a revision, in each node's `directory-record.toml`. Every command compares its directory with those,
and gives a node what it has missed. `refresh` takes the later public address.

**Cost.** One file on each node, and one request per node and command. A change made with 0.2.0 is not recorded.

**Test.** `test_restored_backup_does_not_print_a_retired_address` and `test_backup_from_before_add_notifier_is_refused` in `regressions/tests/test_health.py`.
