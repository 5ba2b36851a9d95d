# The checkers of 0.5.0 against those of 0.4.0

A model that wrote none of them compared every oracle and checker, `workloads/` and the fault model with release 0.4.0 (17fbd778). Where reading did not settle an exemption, it removed it and ran seeds. No exemption hid a loss or a wrong answer in those runs.

## Promise check

0.4.0 had no deletions in this check. Only the last row applies to a group without them. Each narrowing has a history in `test_rules.py` that the previous rule accepted.

| Exemption | Verdict |
|---|---|
| Custody skips a blob with a deletion request. | **Narrowed** to drains during which its author ran. Otherwise the mailbox has the blob or its deletion. |
| `possibly_erased_blobs` skip exactly-once. | **Narrowed** from the whole range to numbers that two branches share. |
| Any `lost` or `deferred` entry excuses `synced` without a deletion. | **Narrowed** to a range of the deleter that can include it, or a loss of unknown size. |
| Any deletion in a group excuses any state without a key. | **Narrowed** to an erased blob, or a deletion of that device. |
| `blocks_retained_blob`; deletions outside their streams | Justified by [repair](../../docs/protocol/repair.md#deferred-blobs) and [deletion](../../docs/protocol/deletion.md). |
| `list_blob_seqs` is empty for a copied sender that deletes. | **Wider than its cause**, since the events do not show which numbers are deletions. Its ranges are not judged, but completeness is. No lost deletion needs a cause. |
| A copied sender's deferral covers lower numbers of another branch. | Justified. The device oracle of 0.4.0 has the same rule. |

The narrowed rules accept 310 real groups of `dormant_deletions` and `family_deletions`, 88 of them under faults (seeds 7501 and 7502).

## Device oracle

5,200 fresh seeds of `deletion`, `notes`, `lifecycle` and `relay-wipe` ran with the first eight rows removed or narrowed. One failed for that reason. Another (`notes` 75000033) failed regardless, with the message of 67.2.

| Exemption | Verdict |
|---|---|
| `has_unrejected_removal` skips the dormant check. | It skipped 86 of 2,470, and all 86 pass without it. **Narrowed** to a request that is undecided on a directory in the current epoch. Skips are still not counted. |
| `may_be_quarantined` | It also permitted `synced` with such history deferred: **narrowed**. The deferral itself was permitted after any wipe, and is now only until the device is `synced` again, or while it lacks the heads (below). |
| Late disclosure, a new rule | Any earlier wipe or rejected removal disabled it: **narrowed**. `has_copies` and `waived_ids` are the documented limits, but count copies of any time. The exemption for the adder's copies is gone since. |
| A `Duplicate` names a blob that is deleted anywhere. | **Narrowed** to a deletion that the device stores. |
| `is_discarded_elsewhere` replaces `must_wait_for_author`. | Looser by design: pruned history is deferred whoever its author is. It also accepts history below a lost range, which `notes` 75100296 needs. [The manual was wrong, and is corrected](../bugs/bug-81.3-manual-omits-history-below-a-lost-range.md). |
| Only a `sent` deletion must spread beside a dormant member. | Justified: so it is for blobs. No seed needed it. |
| `has_late_stub` | Justified, and needs a deleted blob that this member has reported as lost. No seed needed it then. 86.1 has widened it since (below). |
| A quarantined deletion that was signed after the recovery | No seed needed it. It now needs a device that has not been `synced` since the wipe, such as a backup. |
| `awaits_abandoned_member` lets a recovering sender stay `queued` or sign no deletion. | Justified by [33.5](../bugs/bug-33.5-abandonment-gives-sent-in-ended-epoch.md): a wait replaces a wrong `sent`. |
| `may_lack_replacement`; unsent deletions in archives | Justified by the [archive's invariant](../../docs/protocol/deletion.md#archives). It needs a new blob that the restore lacks. |
| `has_lost_removal`, `check_sending_epoch` | Limits of new rules, as in the fault model. The second exempted a group with any copy. **Narrowed** to a group in which each member that knew a later epoch at the loss also has an installation that did not. |
| `record_unforced_removal`, `can_complete_deferral` | Justified by 65.2 and 67.1, with tests of their limits. |

## Relay, planner and others

| Change | Verdict |
|---|---|
| Deadlines of nodes pause while any CPU has a backlog. | Only under the new fault `slow-cpu`, and no safety check or deadline of a client pauses. Without it 1 of 280 seeds failed (75001212, a write without an answer for 10 s). That was [85.1](../bugs/bug-85.1-forwarded-write-has-no-deadline.md). **Narrowed** to the node that has the backlog. |
| `find_possible_move`, `lacks_successor` | Justified by the [zone rule](../../docs/control-plane.md). The first is looser than in 0.4.0 for a full node, whose shards no longer crowd a zone. The second repeats the planner's rule, so it cannot refute it. |
| `test_rotation_sequences` repeats any failed step. | **Wider than its cause**, a stopped gateway's report. Its six seeds repeated none. The checks for leaked secrets have no retry. |
| Upgrade tests of 0.1.0 omit `copied_directory`. | Justified by [33.7](../bugs/bug-33.7-old-backups-are-falsely-synced.md), and no blob may be missing. They accepted any number of such entries. **Narrowed** to exactly one, as the changelog states. |
| `offload.rs` | A new test, and no exemption. It checks the boundary at a configured 80%, and not at the default 70%. |
| `workloads/`, the workload checker | At least as strict. |
| The fault model | No new wrong answer in bold. The case of a process that is resumed twice was one, and [is fixed](../bugs/bug-68.2-clones-decide-one-change-differently.md). |

## Commits that had loosened a check, against a9c595e3

| Commit | Verdict |
|---|---|
| 0c7548e2 | The old check was wrong: that device cannot learn of the entry. It must now withhold `sent` and report why. It may still be `synced`, which is the open part of 33.5. |
| 270b75c8 | As strict: the exemption is gone. |
| d4ce0478 | The old check was wrong, since the promises permit that loss. The jump must now be a holder's, long enough, and beside undelivered blobs. The eviction is inferred and not observed. |
| 6fbd7820 | As strict: 1,500 cells/s with the same bounds, and the rate uses the real interval. The node is now an eighth of a cluster, because the limit is the cluster's. |
| 34603f62 | The old test was wrong, as no protocol closes the window of [16.5](../bugs/bug-16.5-partition-during-move-stops-shard.md). It was an expected failure, and a deterministic test asserts the wait. Real processes still get 3 partitions instead of 30. |
| 403a6196 | As strict for passing tests, which had 180 s then too. An expected failure has 180 s instead of 30 s, so a stall between those can still pass for a fix. |
| 557b036d | The old check was wrong, since a failed write is repeated. **The new one is still wider**: each failed write permits all three blobs again. |

## The last fixes, against fa92c3b5

Another model that wrote none of them read every change of a test, harness, oracle and fixture. It built nothing. No fixture of a release has changed, and no seed was dropped.

| Change | Verdict |
|---|---|
| `headless_blobs` | A new exemption, justified by [87.2](../bugs/bug-87.2-new-device-gets-no-blob.md). It needs a deletion or a blob that one lists, on a device that waits for the heads, and it permits no `synced`. |
| `has_late_deletion` | The old rule was wrong ([81.4](../bugs/bug-81.4-oracle-counts-a-late-deletion-as-held.md)). The reporter must store that deletion, so nothing is hidden. |
| `is_skipped_beside_loss` | The old rule was wrong ([86.1](../bugs/bug-86.1-oracle-counts-a-late-stub-as-held.md)). It also covered a member that has the blob's bytes: **narrowed** in fd277265. |
| The check of dormant members ends at a late copy. | The old check was wrong ([83.3](../bugs/bug-83.3-check-expects-a-handover-of-a-late-copy.md)). It also accepted that wait beside an online member: **narrowed** to a device that is alone. |
| That check also ends at such a copy after any other step. | The same three conditions, so it is no wider than its cause. |
| `has_hidden_deferral` | The old rule was wrong ([83.5](../bugs/bug-83.5-oracle-misses-a-hidden-deferral.md)). It needs a stored entry for a deletion that may be in quarantine, which is checked once the app reads it. |
| A browser's new ID needs no copy while it removes its own ID by force. | The old rule was wrong ([83.6](../bugs/bug-83.6-oracle-rejects-a-requested-new-id.md)). It is limited to that call, but is **slightly wider than its cause**: it does not require that the browser awaited its original. |
| `check_deletion_entry` | The old rule was wrong ([81.5](../bugs/bug-81.5-oracle-confuses-equal-deletions.md)). Stricter: the device must store the deletion, and each match is checked. |
| `check_sending_epoch`, the deferral after a wipe, the adder's copies, `slow-cpu` | Stricter |
| `sized-disks` runs 64 seeds instead of 40. | Its unchanged minimum was looser, at 47 blobs per seed instead of 75. It now requires 4,500 of the 5,018 that 76366905 gives, or 70 per seed. |
| `attached_deletion_of_a_removed_author_reaches_every_member` writes a marker first. | Looser, since an author of 0.4.0 writes none. The old setup is now the expected failure of [58.1](../bugs/bug-58.1-unnamed-deletion-reaches-one-member.md), which had returned unlisted. |
| The fuzzer of the gateway link required only that a pong comes last. | **Narrowed** in fd277265 to at most one stamp before it. |
| `machine_snapshot_does_not_vote_with_a_replica_that_was_down` stops the gateway. | As strict: only the witness may expose that rollback, as before there were stamps. |
| `test_deletion_of_a_repetition_with_an_alias_ends_the_first_blob` runs a member during the send. | As strict. The backup still signs before its first sync, and its wait for `sent` is the cost of the fix of 33.2. |
| `fills_the_rest_of_a_portion_with_cells_of_the_next_blob` is gone. | It tested an optimization that 5e3cd9d6 has reverted. The bound of four downloads is unchanged. |
| Upgrades from 0.1.0 and 0.2.0 require exactly one `copied_directory`. | Exact, and no blob may be missing. Tests that required none now accept a needless report, which is the recorded cost of [73.6](../bugs/bug-73.6-backups-from-before-an-addition.md). |
| The new device without heads no longer needs an empty inbox. | The old test asserted bug 87.2. The deleted blob is still forbidden. |
| The expected failures of 33.3 and 33.4 pass, after a wait for a pong. | Easier cases than the old ones. Those with restarted gateways are expected failures. The writes after the last pong are a known issue that no test shows by itself. |
| The expected failures of 20.232 and 20.304 | Stricter, since the old ones could not fail a run. Their controls are plain tests. The race of 20.232 is left only on a simulated disk. |
| The expected failures of 20.273, 30.16, 33.2, 48.1 and 78.3 pass. | As strict or stricter, and each remainder has a new one. The test of 33.2 no longer requires `sent` without a peer, which is its fix. That of 48.1 runs its app twice, and requires every blob instead of one. |
| `test_small_edits_of_one_note_give_small_blobs` is an expected failure again. | Unchanged assertions. Its fix had caused a [wrong answer](../bugs/bug-88.6-backup-keeps-a-replaced-note.md). |
| The browser's tests of a full quota and a full disk; seven private files instead of six | Stricter, and as strict |
| Version 5 of the notes' fixtures is gone, and those of device entries 5 and wire 4 are regenerated. | No release has these versions. |
