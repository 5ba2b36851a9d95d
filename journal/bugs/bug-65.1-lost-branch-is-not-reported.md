# 65.1 A device is `synced` without a report for the blobs of a lost branch

**Found by** `notes` seed 58004164, by the rule "premature synced". The fix of [40.6](bug-40.6-forked-number-is-lost-twice.md) had caused it, so no release has it.

**Symptom.** A restored backup has signed numbers 1 and 2 again, and defers 3 to 6 of its original. It then reads `Lost` for 5 and for 3 to 4, and is `synced`. No `LostHistory` covers the original's 1 and 2.

**Cause.** A deletion of 6 reveals the missing record 5. The device had acknowledged the deferred range, so its peers named 4 as the last common record, and the report for 5 had no earlier number to compare with other branches. `report_deferred_losses` knows where the deferred gap starts, but since 40.6 it skips an end that has its report.

**Fix.** The loss report of a record inside a deferred gap compares from the start of that gap.

**Cost.** If the author has a copy, `LostHistory` can now follow such a `Lost` entry although the stream has no fork, as it already did when no peer named a common record.

**Test.** `reports_a_lost_branch_whose_deferred_end_is_reported_first`.
