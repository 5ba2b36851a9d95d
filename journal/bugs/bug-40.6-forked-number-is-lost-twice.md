# 40.6 In a forked stream, one number is reported as lost twice

**Found by** `deletion` seeds 41000786 and 41002120, and `notes` seed 41002119, by the rule "reopened loss".

**Symptom.** A device reads `Lost` for number 32, and then for 30 to 32.

**Cause.** Read, not traced: a lost gap inside a deferred range stays deferred as a part of it, and `report_deferred_losses` always names the end of each part.

**Fix.** Open. No blob is lost by it, and the device does not wait.

**Test.** `forked_stream_has_one_loss_report_per_number` runs the first seed, and is expected to fail.
