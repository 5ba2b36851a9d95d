# 20.186 Headers of 0.1.0 that were pruned, or that 0.2.0 has imported, count as received

Open.

**Found by** a model that tested the operator's tools, and the one that fixed [20.184](bug-20.184-imported-headers-count-as-received.md).

**Symptom.** A device that got only the headers of some blobs under 0.1.0 never fetches those blobs, and their last holder can get `safe to wipe`. If the device pruned its inbox under 0.1.0,
it reports a loss of unknown size. If 0.2.0 has converted its directory, it reports none.

**Cause.** Both raise the branch's `pruned_seq` past the headers. A header and a record whose blob the app has read and pruned are then the same stored value.

**Attempt.** None was built. Fetching all such records again would deliver the pruned blobs twice.

**Test.** The variants `pruned` and `previous_release` of `test_blobs_of_imported_headers_are_recovered` in `regressions/tests/test_upgrade.py`, expected failures.
