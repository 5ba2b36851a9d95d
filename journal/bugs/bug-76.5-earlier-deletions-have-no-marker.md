# 76.5 An upgraded author's earlier deletions are discarded

**Found by** a model that tested the fix of [76.1](bug-76.1-deletion-of-0.4.0-is-discarded.md) on real processes. No release has it.

**Symptom.** As in 76.1, although the phone has synced since its upgrade. Either a later deletion was not `sent`, or the laptop had little space or memory.

**Cause.** The upgrade looked for a `sent` deletion only if none was unsent. It marked only the last, and those of 0.4.0 name no previous one.

**Fix.** A device keeps the IDs of its last 32 `sent` deletions from before the upgrade, and marks each until all members have acknowledged it.

**Cost.** While that makes 32 markers or more, its snapshot counts as absent.

**Test.** `test_sent_deletions_of_release_0_4_0_are_marked_beside_an_unsent_one`. The cases with little space and memory were run with that model's scripts only.
