# 76.6 A deletion is uploaded again without its lost marker

**Found by** a model that tested the fix of [49.1](bug-49.1-headless-remover.md) on real processes, which had caused it. No release has it.

**Symptom.** All nodes return to a snapshot. The phone notices that and uploads its `sent` deletion again. After its backup has removed it, the laptop discards that deletion.

**Cause.** The phone took its markers for stored.

**Fix.** It writes them again after each loss notice, and whenever it repeats its uploads.

**Cost.** Two requests after such a loss. A marker that is lost after its author's last sync stays lost.

**Test.** `test_sender_repeats_the_marker_of_its_deletion`.
