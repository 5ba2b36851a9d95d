# 49.1 A stolen phone erases the notes after its restored backup has removed it

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** The backup removed its original by force while the laptop was dormant. The original then deleted beside a cut-off node, and both members erased the notes.

**Cause.** A remover without the heads names no record. The laptop sees the same as after a deletion that was `sent` before the removal, and applies it.

**Fix.** Whole for a removed device that runs this release. It uploads a deletion only after the relay has confirmed a token that follows its signature, which a cut-off node cannot do.
The first fix covered only the outbox. A repair answer sends the deletion instead of each erased record, so answers and redeposits now wait for the same token.
Open for 0.4.0 and a modified program, which skip that check. [The decision](../decisions/deletion-quarantine.md#what-no-rule-can-keep) says why recipients cannot close it.

**Cost.** One token write and one round trip before each batch of deletions, and before the blobs and transfer messages behind it.

**Test.** `test_deletion_quarantine.py`, and `repair_answer_erases_nothing_after_a_removal_without_the_heads` in the simulator's tests. The simulator's removed devices skip the check, so that they still test the quarantine. `modified_program_erases_nothing_after_a_removal_without_the_heads` shows the case that remains, and is expected to fail.
