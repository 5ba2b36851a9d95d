# 20.224 Another member's partial blob blocks a dormant mailbox

**Found by** a model that tested recorded histories, at a quota of 512 KiB.

**Symptom.** With two holders online, no blob became `sent`. The partial blob of an offline member filled a dormant device's mailbox.

**Cause.** An author released only the confirmed cells of a refused copy, and in a full mailbox it has none. Only the offline member could release its own.

**Fix.** The author releases the whole refused copy once a second holder keeps the blob. The relay confirms a released cell without storing it.

**Cost.** A status and a release per blob while the mailbox stays full. The other member's cells stay until it or the owner connects.

**Test.** `blockages::sends_past_a_mailbox_that_the_partial_copy_of_a_dormant_author_fills`, and `test_partial_blob_of_an_offline_member_does_not_block_a_mailbox` in `regressions/tests/test_stalled_delivery.py`.
