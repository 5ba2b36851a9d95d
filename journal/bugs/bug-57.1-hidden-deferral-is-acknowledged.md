# 57.1 A deletion is `delivered` to a new device whose app has had no entry for it

**Found by** `deletion` seed 57000092, by the rule "premature delivered". The fixes of 30.16 and 49.4 had caused it together.

**Symptom.** After relay data loss, a new device acknowledged a deletion that it had neither applied nor reported to its app.

**Cause.** It had deferred the quarantined deletion while its inbox was still hidden for the adder's deletions.

**Fix.** A device defers nothing during that wait. Its app could not read the later blobs anyway.
The first fix of 54.1 had let it defer history then, which `notes` seed 57100267 showed.

**Test.** The first seed, in `keeps_every_promise_with_quarantined_deletions_after_relay_losses`.
