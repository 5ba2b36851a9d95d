# 20.224 Another member's partial blob blocks a dormant mailbox

Open.

**Found by** a model that tested recorded histories, at a quota of 512 KiB.

**Symptom.** With two holders online, no blob became `sent`. The partial blob of an offline member filled a dormant device's mailbox.

**Cause.** An author releases only the confirmed cells of a refused copy, and in a full mailbox it has none. Only the offline member can release its own.

**Attempt.** The author released the whole refused copy, which the relay then confirms without storing it. That was undone: it made small blobs `sent` that the last holder
never deposited again ([20.226](bug-20.226-released-prefix-is-not-deposited-again.md)).

It was tried again after [20.250](bug-20.250-last-holder-misses-a-release.md), and still loses a blob. Without a roster change the mailbox stays full, so the last holder
has no room for its redeposit. A blob of which that mailbox has never stored a cell is then `sent`, and lost with that holder
(`redeposits::loses_no_sent_blob_beside_a_mailbox_that_another_member_keeps_full`). Today its sender sees the refusal.

**Test.** `blockages::sends_past_a_mailbox_that_the_partial_copy_of_a_dormant_author_fills` and `test_partial_blob_of_an_offline_member_does_not_block_a_mailbox`, expected failures.

A blob behind another holder's unread, oversized repair answer waits for `release_after` again, so `releases_unread_answers_that_make_the_relay_refuse_a_blob` allows 8 days for that case.
