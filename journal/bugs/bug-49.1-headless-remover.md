# 49.1 A stolen phone erases the notes after its restored backup has removed it

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** The backup removed its original by force while the laptop was dormant. The original then deleted beside a cut-off node, and both members erased the notes.

**Cause.** A remover without the heads names no record. The laptop sees the same as after a deletion that was `sent` before the removal, and applies it.

**Fix.** The first fix made an author wait for a token before it uploads a deletion, also in a repair answer. That stopped neither 0.4.0 nor a modified program.
Now the recipient needs evidence: [a marker](../decisions/deletion-quarantine.md#deletion-markers) that the author has left on the relay, and that the remover has read before its removal returned.

**Cost.** Two round trips before each batch of deletions, and before the blobs and transfer messages behind it. Two more and a slot for each removal. A node can link one device's deletions across epochs.
If no witness has a deletion from before the removal, a dormant member discards it in three cases, and keeps its blobs: [0.4.0 has signed it](bug-76.1-deletion-of-0.4.0-is-discarded.md) and its author has not synced since the upgrade, the relay has lost its marker, or it precedes the last 15 and both a blob and a deletion are missing between it and those. Each deletion names the previous one, in about 100 bytes.

**Open with a remover of 0.4.0,** which claims no snapshot, so only the token protects against its target. Commit 9417a5aa voided the unwitnessed deletions of a removed device that had no marker, once any member had sent a full status. That stopped a thief of 0.4.0 on real processes. But it also discarded a `sent` deletion in [an ordinary upgrade](bug-92.1-upgrade-discards-a-sent-deletion.md), so it is undone.
The dormant member has the same mailbox and log in both executions, and no program that took part stores a further fact. The only other holder is the removed device, so no wait helps.

**Open** are also the last two cases above. A lost marker is the situation of 76.1. The other needs a marker for each deletion, and the relay keeps 64. The app gets `Lost` for the number of the discarded deletion.

**Review.** An independent model has upheld that no device can decide the cases of a remover of 0.4.0 and of a lost marker, and has refuted the limit of 15: a marked deletion could name the hashes of all undelivered earlier ones, which needs no further marker and is left to try.

**Test.** `test_deletion_quarantine.py`, whose stolen phone runs 0.4.0 in one case. `erases_nothing_after_a_removal_without_a_snapshot` and `dormant_member_applies_an_unmarked_deletion_that_precedes_a_missing_one` are expected failures. In the simulator's tests, `modified_program_erases_nothing_after_a_removal_without_the_heads`, `repair_answer_erases_nothing_after_a_removal_without_the_heads`, `marked_deletion_proves_earlier_ones_across_a_gap`, `dormant_member_applies_a_deletion_that_precedes_a_missing_one`, `dormant_member_applies_an_interrupted_series_of_deletions` and `dormant_member_applies_each_sent_deletion_after_a_removal_without_the_heads`.
