# 20.193 A member on 0.2.0 prunes blobs that another has reported as lost

Open.

**Found by** a model that compared the documents' caveats with the known issues.

**Symptom.** A new device skips pruned history. Its only holder wakes on 0.2.0 and prunes, and the history never arrives.

**Cause.** Release 0.2.0 takes every acknowledgment for a receipt ([2.3](bug-2.3-loss-report-counts-as-possession.md)). It also ignores the predecessor that orders a copy's blobs across its IDs
([4.3](bug-4.3-order-across-ids.md)), and the relay's loss notices ([20.51](bug-20.51-partial-erasure-is-not-noticed.md)).
Its statuses name the headers of 0.1.0 as received blobs ([20.186](bug-20.186-pruned-headers-count-as-received.md)), so until its upgrade their last holder can prune them or get `safe to wipe`.

**Attempt.** All are fixed in the device that prunes or receives, so only its upgrade fixes them there. The new device could withhold its acknowledgments after a skip. They are cumulative, so
no later blob would become `delivered`, and its sender would upload them again.

**Test.** `test_holder_on_the_previous_release_keeps_skipped_history` in `regressions/tests/test_loss_reports.py`, an expected failure.
