# 49.1 A stolen phone erases the notes after its restored backup has removed it

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** The backup removed its original by force while the laptop was dormant. The original then deleted beside a cut-off node, and both members erased the notes.

**Cause.** A remover without the heads names no record. The laptop sees the same as after a deletion that was `sent` before the removal, and applies it.

**Fix.** In part. An author uploads a deletion only after the relay has confirmed a token that follows its signature, which a cut-off node cannot do.
A modified program, 0.4.0, and a repair answer that is under way skip that check. [The decision](../decisions/deletion-quarantine.md#what-no-rule-can-keep) says why recipients cannot close it.

**Cost.** One token write and one round trip before each batch of deletions, and before the blobs behind it.

**Test.** `test_deletion_quarantine.py`. The simulator's removed devices skip the check, so that they still test the quarantine. `modified_program_erases_nothing_after_a_removal_without_the_heads` shows the case that remains, and is expected to fail.
