# 20.270 Headers of 0.1.0 among the pruned records of several senders are not recovered

**Found by** the model that fixed [20.186](bug-20.186-pruned-headers-count-as-received.md).

**Symptom.** A device got only the headers of some blobs under 0.1.0, and before its upgrade to 0.3.0 it has pruned blobs of two senders, or a loss report. It reports a loss of unknown size, and never
fetches those blobs. A member that still has one of the candidates prunes no more of that sender's blobs. The last one gets `safe to wipe` only once another device has them. Linking the
device again ends all of that.

The same holds for a stream that had several branches under 0.2.0. History that 0.1.0 stored after its inbox had skipped it gets that report too, and never enters the inbox.

**Cause.** The device knows how many of its pruned records are headers, and not which.

**Attempt.** The hash in the pruned cursor verifies a guess of the pruned entries, which solves the case of one sender. For two, the guess must include the order of their entries, which is not stored:
two senders of 30 blobs each have 10^17 orders. Taking each stream's first records for the headers is no proof, because a holder that stops in the middle of a repair leaves
headers after blobs. Fetching every candidate would deliver pruned blobs twice.

**Fix.** The inbox can now say that a blob may be a repetition, so the device fetches every candidate, as a `Backfill` with `may_be_duplicate` (`history/unproven.rs`). A candidate whose blob is
still stored gets that entry at once. The blob is put back into its pruned record. Removing the records instead would rebuild the stream, which the custody state of 0.2.0 and 0.3.0 does not allow.
Proven headers, and history that 0.1.0 had skipped, are now [deferred](../decisions/deferred-history.md) instead of lost.

The candidates get no `Deferred` entry. If no member had them, it would have to end as `Lost`, and name thousands of blobs that the app has read for the sake of one header.
The report of unknown size stays, and covers them.

**Test.** `test_blobs_of_imported_headers_are_recovered` and `test_last_holder_of_unproven_records_is_safe_to_wipe_only_after_their_backfill`, also for directories that 0.2.0 and 0.3.0 have converted.
