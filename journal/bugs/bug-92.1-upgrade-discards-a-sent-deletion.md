# 92.1 The upgrade discards a `sent` deletion of 0.4.0

**Found by** a model that tested an attempt at [49.1](bug-49.1-headless-remover.md) on real processes, which had caused it. No release has it.

**Symptom.** Under 0.4.0 a phone deletes a blob and is lost, and its backup removes it by force. The dormant laptop upgrades, and is `synced` with the blob.

**Cause.** A removed device without any marker counted as having an empty snapshot, also if its remover ran 0.4.0.

**Fix.** That rule is undone. It stopped only a thief beside a cut-off node, and failed in plain use, for removals that no user could still prepare.

**Test.** `test_upgraded_member_applies_a_deletion_from_before_a_removal_by_a_backup`.
