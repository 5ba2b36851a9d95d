# 65.3 A deleted blob below a lost one is reported as lost

**Found by** a model that ran `notes` seed 65000100, which failed with "empty loss".

**Symptom.** A new device defers numbers 1 to 9 of an author with copies. It reads `Lost` for 2, and later for 1, although it stores a deletion of 1. The report is superfluous, and hides no blob.

**Cause.** Stubs are built only from the end of a gap, so each report relied on its end to name a missing blob. In a stream with copies, a lost end has its own report, and `report_deferred_losses` named the numbers below it later.

**Fix.** Before that report, a range of numbers without an end gets the stubs and deletions that continue applied records, also through lower numbers that another branch has. A stub whose parent is missing is not built, because its gap could wait for a dormant member. That parent is on another branch, so a blob is lost there.

**Cost.** Two range scans for each such range, once.

**Test.** `deleted_blob_below_a_lost_one_is_not_reported_as_lost` in the simulator's tests, and `notes` seed 67070792 for the lower numbers.
