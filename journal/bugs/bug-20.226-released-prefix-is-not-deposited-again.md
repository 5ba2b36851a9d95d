# 20.226 The last holder does not deposit a refused copy that it has released

**Found by** a model that tested the changes to leases and the holder rule.

**Symptom.** A phone released a whole refused copy, got `sent` and disconnected. The second holder left, the phone deposited nothing, and its destruction lost the blob.

**Cause.** A regression from the attempt at 20.224. The release of a prefix raises no watermark, and the later plan that does needs a second holder.

**Fix.** That attempt is undone. [20.250](bug-20.250-last-holder-misses-a-release.md) has since removed the cause.

**Cost.** [20.224](bug-20.224-other-members-cells-block-a-mailbox.md) needed another fix.

**Test.** `test_last_holder_deposits_a_refused_copy_that_it_has_released`.
