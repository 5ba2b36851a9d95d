# 20.270 Headers of 0.1.0 among the pruned records of several senders are not recovered

Open.

**Found by** the model that fixed [20.186](bug-20.186-pruned-headers-count-as-received.md).

**Symptom.** A device got only the headers of some blobs under 0.1.0, and before its upgrade to 0.3.0 it has pruned blobs of two senders, or a loss report. It reports a loss of unknown size, and never
fetches those blobs. A member that still has one of the candidates prunes no more of that sender's blobs. The last one gets `safe to wipe` only once another device has them. Linking the
device again ends all of that.

The same holds for a stream that had several branches under 0.2.0. History that 0.1.0 stored after its inbox had skipped it gets that report too, and never enters the inbox.

**Cause.** The device knows how many of its pruned records are headers, and not which.

**Attempt.** The hash in the pruned cursor verifies a guess of the pruned entries, which solves the case of one sender. For two, the guess must include the order of their entries, which is not stored:
two senders of 30 blobs each have 10^17 orders. Taking each stream's first records for the headers is no proof, because a holder that stops in the middle of a repair leaves
headers after blobs. Fetching every candidate would deliver pruned blobs twice.

**Test.** `test_blobs_of_imported_headers_are_recovered[two_senders-pruned]` in `regressions/tests/test_upgrade.py`, an expected failure.
