# The last holder inspects a mailbox before it deposits

## Problem

A last holder can have missed a release ([20.250](../bugs/bug-20.250-last-holder-misses-a-release.md)). A removal seals the mailbox with the originals, and a sealed mailbox answers no probe.
So 0.3.0 presumed every possible release, and deposited duplicates of intact copies. They used up the quota that real redeposits needed. Four rules of order
([20.320](../bugs/bug-20.320-intact-copies-displace-released-ones.md)) and a pause ([20.321](../bugs/bug-20.321-blobs-are-uploaded-twice-after-data-loss.md)) limited that, but no order helps a redeposit that
becomes necessary weeks later: `inspections::keeps_the_quota_for_a_later_redeposit` lost blobs. A new check of the oracle found duplicates in 6 of the 21 tests in `redeposits.rs`.

## Decision

The relay has an operation `Inspect`. It is a probe that ignores seals, and also says whether the mailbox has a token. It confirms no upload, because repair can
copy an unconfirmed cell into a mailbox that its owner has already drained.

`transfers/redeposits.rs` owns the rule. A redeposit inspects 2 MiB of records in each undrained mailbox, uploads those without an intact copy, and advances one watermark.
That is the watermark of 0.3.0, so its unfinished redeposits continue without a migration. A loss notice, a removal, or a sample that misses a copy starts it over.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Which records? | Those whose copy anybody may have released: a third member has acknowledged them, or one has left since they were signed. That is derived, not stored. A [loss notice](../bugs/bug-21.61-reported-loss-leaves-copies-missing.md) adds the others. | Every unacknowledged one. At least a third of the dormant devices have one active peer, and each would cost up to 65,536 lookups per `R`/4. A slow reader in a pair would also get its backlog a third time. |
| Which cells? | The first and last, and the others if both are stored. | The first only, which misses a partial loss. All at once, which would cost an unfinished upload all its IDs in every short sync. |
| How often? | One pass per event. Each probe adds a sample of up to 12 records per branch: 8 random ones, and those at which a release or a rollback would begin or end. | A pass every `R`/4: 0.8 MB of IDs for a full mailbox, for as long as its owner sleeps. |
| What is stored? | The watermark. | The missing records. An owner acks in the order of cell IDs, so that set can have thousands of ranges, which each commit would rewrite. |
| A missing copy in a mailbox with a token? | Start over, at intervals that double from 4 `R`. | Once only, which leaves [20.323](../bugs/bug-20.323-second-unnoticed-loss-of-a-redeposit.md) open for a rollback that keeps the token. |

## Races

| With | Rule |
|---|---|
| The owner's acks | Only the current mailbox's token counts. Without one nothing is acked there, so no record is deposited there twice. |
| The outbox, which a probe can rewind | A redeposit waits for a due probe, and ends where the outbox is still to upload. Probes omit its records. |
| The device's own releases | No inspection runs during one. Without a reliable holder, none passes the start of a redeposit, because its originals now have no duplicate. |
| A seal, or a suspended process | A window ends with its epoch and its connection. |
| Another process | A confirmation counts only if it continues the stored watermark of the same redeposit. |
| A restore | A copy inspects all blobs of its earlier IDs, whose original may have read the acknowledgments. |

## Cost

Simulated by `inspections.rs`: 1,000 blobs of 10 cells for a dormant member, and the 60 days after the second holder has left. "Before" is commit 65034d89, which has the redeposits of 0.3.0.
A cell ID has 16 bytes, and a cell 1,024.

| Case | Requests, before and now | Cell IDs | Uploaded cells |
|---|---|---|---|
| The copies are intact. | 336, 259 | 985, 22,786 | 10,000, 0 |
| They were evicted, and the author remains. | 313, 451 | 981, 19,261 | 10,000, 10,000 |
| They were evicted, and another holder remains. | 350, 476 | 987, 11,999 | 10,000, 10,000 |
| A pair | 27, 27 | 54, 54 | 0, 0 |

Each window waits one or two round trips for its inspection. An unannounced release from a sealed mailbox after the inspection is repaired at the next sample; before, its duplicate was already there.

## What remains

A holder has one share of another author's record, so it cannot derive the cell IDs of the original. It still deposits every blob of an author that is gone, after all known releases.
Two last holders that do not hear from each other both deposit, since each has its own keys. A redeposit also does not know the cells that an earlier, ended one has left.
An original whose upload a status has ended can still be in transit, and arrive after its inspection. The oracle allows that duplicate.

## Wrong guesses

- The code was expected to shrink by 300 lines. The presumptions and two singletons are gone, but with the inspection and the samples the crate has grown by 440 lines.
- The first estimate was under 15,000 cell IDs and 400 requests per case.
- Seed 6200649 of `last-holder` looked like a missed redeposit. The owner had the blobs, and rightly held them back behind two that the last holder had never received. The schedule now requires
  the owner to store such blobs.
