# 83.5 The oracle misses a deferral in a hidden inbox

A bug of the oracle, not of the product.

**Found by** the device simulator (`notes` seed 81055562), run by a model.

**Symptom.** `premature delivered`, for a deletion that a new device has in quarantine after relay data loss.

**Cause.** A device may defer such a deletion and acknowledge past it, and its author keeps it for good. The oracle accepts that once the app has read the `Deferred` entry.
Since 9417a5aa, a new device also defers while it hides its inbox for a marked deletion. Here it had stored `Deferred(20..=20)`, which its app could not read yet.

**Fix.** For a deletion that may be in quarantine, the oracle also accepts a stored `Deferred` entry of a hidden inbox. It checks that entry as usual once the app reads it, and the deferral must end.

**Test.** `schedules::new_device_may_acknowledge_a_deferred_deletion_while_its_inbox_is_hidden`, which runs that seed. A script with one total loss did not reach this state.
