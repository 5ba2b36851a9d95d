# 30.15 A deleted message returns on some devices

**Found by** a model that tested deletion with restores, and one that analyzed its causes.

**Symptom.** A restored app repeats a send whose blob is deleted. Members that had the blob get a `Duplicate`, and the others a `Blob`.

**Cause.** A listed hash was indexed only when its stub was built, which is later or never. The repetition can also overtake the deletion.

**Fix.** A deletion indexes its hashes at once. A sender that knows the deletion signs it again before the repetition. A repetition that has overtaken it is a `Duplicate` in later reads, and a [`LateDuplicate` entry](../decisions/repetitions-of-deleted-blobs.md#telling-the-app) tells the apps that have read or sent it.

**Cost.** A keyed send of a directory with copies hashes its blob twice. A repetition of a deleted blob adds one record. The inbox has one more kind of entry.

**Test.** `test_deleted_blob_does_not_return_as_a_repetition`, `test_repetition_that_overtakes_the_deletion_is_not_shown`, the simulator's `repetitions` scripts, and the rules "returned blob" and "diverged repetition", which has no exemption any more.
