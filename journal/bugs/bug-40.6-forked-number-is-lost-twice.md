# 40.6 In a forked stream, one number is reported as lost twice

**Found by** `deletion` seeds 41000786 and 41002120, and `notes` seed 41002119, by the rule "reopened loss".

**Symptom.** A device reads `Lost` for number 32, and then for 30 to 32.

**Cause.** A gap inside a deferred range may be on another branch, so its last number is reported as soon as every member lacks it. Its earlier numbers stay deferred under that end, and `report_deferred_losses` named each end again.

**Fix.** The device stores which deferred ends have their report. The numbers alone cannot tell, because another branch may have had a record with that number.

**Cost.** One record ID per such end, until the deferral is over.

**Test.** `forked_stream_has_one_loss_report_per_number`, now a script.
