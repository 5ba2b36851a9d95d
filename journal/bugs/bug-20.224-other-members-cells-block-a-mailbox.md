# 20.224 Another member's partial blob blocks a dormant mailbox

**Found by** a model that tested recorded histories, at a quota of 512 KiB.

**Symptom.** With two holders online, no blob became `sent`. The partial blob of an offline member filled a dormant device's mailbox.

**Cause.** An author releases only the confirmed cells of a refused copy, and in a full mailbox it has none. Only the offline member can release its own.

**Options.**

| Option | Result |
|---|---|
| The author releases the whole refused copy, which the relay then confirms without storing it. | Built and undone twice. First the last holder never deposited those blobs ([20.226](bug-20.226-released-prefix-is-not-deposited-again.md)). After [20.250](bug-20.250-last-holder-misses-a-release.md) it tried, but the mailbox was still full, so a `sent` blob was lost with that holder. |
| The relay reserves quota for a whole message. | Not built. An offline author's reservation blocks like its cells, and the relay would store a blob's length. |
| The author begins an epoch, which gives the owner an empty mailbox. | Chosen. The blob is really stored, nothing is dropped, and a later redeposit has a whole quota. |

**Fix.** `components/blockages.rs`. An author claims an `Empty` entry if, for twice the time that an acknowledgment can take, the quota has refused its next copy, a second holder
keeps that blob, and its own earlier cells are released. That is 20 s in a group of up to five. The timer is stored, so short processes add up. The claim needs a refusal
whose backoff is still running, because the owner may have synced while the author slept. A device that recovers from relay data loss claims nothing, since that could fork the log.

The limit of one such epoch per `R` starts when the epoch is entered. Starting it with the claim would stall for `R` a process that exits before the answer.

**Cost.** One epoch, and up to one more sealed quota per author and `R` for a blocked member. Two stored timers.

**Test.** `blockages::sends_past_a_mailbox_that_the_partial_copy_of_a_dormant_author_fills`, `blockages::unblocks_*` and `test_partial_blob_of_an_offline_member_does_not_block_a_mailbox`.
`redeposits::loses_no_sent_blob_beside_a_mailbox_that_another_member_keeps_full` fails with the first option. Two tests in `custody.rs` required a refusal to last a minute, and now check it after 15 s.
