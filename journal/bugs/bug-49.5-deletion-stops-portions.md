# 49.5 The deletion of a former member stops a backlog in portions

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** A phone deleted a draft, sent 24 MB and left. A laptop with 24 MiB free never got one of those blobs.

**Cause.** A former member's deletion leaves the quarantine after a drain. The drain needed a prune, and the portions were orphans behind the deletion.

**Fix.** The end of a pass defers such a gap, as in [49.4](bug-49.4-deletion-hides-later-blobs.md), also in the mailbox of an earlier epoch.

**Cost.** The deletion takes effect only after the last portion.

**Test.** `test_portions_pass_the_deletion_of_a_former_member` in `test_backlog_portions.py`.
