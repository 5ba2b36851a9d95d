# 20.227 A predecessor that is reported as lost blocks the blob of a removed copy

**Found by** a model that tested the changes to leases and the holder rule.

**Symptom.** A restored phone sent a blob and was removed by force. A laptop that has a loss report for the blob's predecessor waits for a dormant tablet instead of delivering it.

**Cause.** A regression from 20.150, whose old behavior was a wrong order. In a stream with a copy, `precedes_join` needs a member's answer with `common_seq`, and a removed sender gives none.

**Fix.** A predecessor with a reported number is skipped without an answer if its copy has reported it as pruned, and no acknowledged head at or above it is missing
(`is_pruned_predecessor`). That status has named the head of the predecessor's branch, so the loss report is about that branch. A device keeps what a removed copy
had pruned of its earlier IDs. The same wait occurred beside a copy that was only dormant.

**Cost.** The blob arrives after the 6 s of a skip. A gap that the device cannot attribute to a reported branch still waits for the dormant member, because it may be an evicted blob.

**Test.** `test_lost_predecessor_of_removed_copy.py`, and in the simulator's `skips.rs`, `delivers_the_blob_of_a_silent_copy_whose_predecessor_is_inside_a_lost_range`
and `waits_for_an_evicted_predecessor_of_a_removed_copy_whose_number_is_reported_as_lost`.
