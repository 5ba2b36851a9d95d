# 65.2 The simulator reports a loss after the removal of an ID whose original is dormant

**Found by** `notes` seed 65000168, by the rule "loss after departure". It also fails on 58cb4bb0.

**Symptom.** A new device reports a blob as lost that a dormant directory holds, whose ID was removed without force.

**Cause.** Read from the trace, and not confirmed. A backup had continued under that ID, undetected, and had deleted the blob. The members then pruned the deletion. `record_unforced_removal` counts the original's blobs as known to the group because it was once `synced`, although only its copy has spoken since. The rule is probably wrong here. No blob is lost that an app had not deleted.

**Fix.** Open.

**Test.** None, apart from the seed.
