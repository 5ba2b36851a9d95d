# 10.3 Blobs that 0.1.0 had voided or pruned get no loss report

**Found by** a model that tested devices and their upgrade.

**Symptom.** Members were `synced` with 0 of 5 sent blobs and no report.

**Cause.** The import dropped the records that a removal voids. Version 1 had also applied the headers of pruned blobs, and history that it had skipped, without an inbox entry, and the conversion took those for received.

**Fix.** A void record counts as missing, so it comes from a member that had accepted it or is reported as lost (`import/records.rs`). The conversion reports each header whose blob never arrived. Where the app's pruning hides which those are, it compares the number of records with that of the inbox entries, and reports a loss of unknown size (`import/omissions.rs`).

**Cost.** A device with void records is `waiting` until every member has answered, as for any lost blob. The reports of the conversion follow later blobs of their sender.

**Test.** `delivers_only_records_that_removal_keeps` and `reports_headers_without_blobs_as_lost` in `import/tests.rs`; `test_blobs_that_a_removal_has_voided_are_reported_as_lost` and `test_pruned_history_is_reported_as_lost_and_own_pruning_is_not` in `regressions/tests/test_upgrade.py`.
