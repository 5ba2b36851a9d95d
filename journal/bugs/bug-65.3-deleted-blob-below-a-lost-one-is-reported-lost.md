# 65.3 A deleted blob below a lost one is reported as lost

**Found by** `notes` seed 65000100, by the rule "empty loss". It also fails on 58cb4bb0.

**Symptom.** A new device defers numbers 1 to 9 of an author with copies. It reads `Lost` for 2, and later for 1, although it stores a deletion of 1. The report is superfluous, and hides no blob.

**Cause.** Read from the trace and the code, and not confirmed. `fill_erased_gaps` builds stubs only from the end of a gap, and that end, 2, is lost. `report_deferred_losses` then names the remaining numbers without consulting the deletions.

**Fix.** Open.

**Test.** `deleted_blob_below_a_lost_one_is_not_reported_as_lost`, an expected failure with that seed.
