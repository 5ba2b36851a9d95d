# 19.5 The checkers excuse too much

Fixed, except that no simulator includes Raft ([19.6](bug-19.6-argued-defects.md)).

**Found by** a model that reviewed the code.

**Symptom.** No checker had found a bug of groups 1 to 3.

**Cause.** The device simulator excused every unsealed marker read, a blocked group, and `synced` after a wipe. Both it and `promise-check` accepted nearly any loss of unknown
size.

**Attempt.** The schedules now include backlogs behind a partial upload, low-memory processes, wipes after a handover, and damage on a majority of replicas, and loss reports are checked
for every `seq`. `synced` has no exemption after a wipe, and only a fork that every device reports ends a run early.

| Rule now | A test in which it fails |
|---|---|
| In a silent group, each process reads its markers once. | `silence_allows_one_marker_read_per_process` |
| Without relay data loss, a loss of unknown size needs a device without heads, a forced removal or a copy, and a time at which no member certainly had the heads. Or it follows a report for a copied sender. | `rejects_a_loss_of_unknown_size_while_a_member_has_the_heads`; six `loss` histories in `test_rules.py` |
| Skipped history arrives unless its holders are lost. The scenario `skipped_history` causes a skip in each run of `promise-check`. | Two `completeness` histories |
| A skip unblocks a later blob of its branch. This found [20.190](bug-20.190-skip-reports-unrelated-branch.md). | `rejects_a_skip_that_unblocks_no_blob` |
| An abandoned member counts as lost only for the device that has abandoned it. | `exempts_only_the_device_that_has_abandoned_the_holder` |

`promise-check` judged `synced` only against the blobs that were `sent` before the process started. Each epoch has its own mailbox, so a `synced` that follows `member_added`, `member_removed` or the device's own
addition now also covers the blobs that were `sent` before that command began. In six runs, that added blobs to 500 of 6,097 `synced` events, and rejected none. The test is `test_synced_of_a_running_process_covers_only_blobs_sent_before_a_roster_change`.

The `synced` after a reconnection has no such bound in the output alone. These rules would reject correct histories:

| A `synced` covers the blobs that were `sent` before | Counterexample |
|---|---|
| The checker read the previous `synced` | Both lines wait in the pipe while the blob is sent. |
| The submission of a blob that precedes the previous `synced` | A device that cannot write for a moment, or has spooled fragments, can repeat `synced` without a new subscription. That is argued from `compute_sync_state`. |

A key in `synced` with the start of its drain would only repeat the product's own claim. The scenario `reconnections` makes the bound instead. It blocks and resets
a device's proxy, waits until the device dials again, and has it queue a blob. Events are printed in order, so that `queued` follows every `synced` of the old connection.
Each later `synced` must cover the blobs that were `sent` before the proxy was unblocked. A reconnection that a relay fault causes keeps the earlier bounds.

The simulator's oracle knows when each drain began, but ignores the blobs that another copy has uploaded under the device's own ID. Only `check_idle_clone` and scripted tests cover those.
Raft is outside every deterministic test. The next section has smaller gaps.

**Test.** `test_synced_after_a_reconnection_covers_the_blobs_sent_before_it` in `promise-check/tests/test_rules.py`. It replaces an expected failure that required the first of the two wrong rules.

## Checks that fixes had relaxed

**Found by** models that reviewed the replaced tests.

**Symptom.** Five checks would have passed a broken product.

| Check | It accepted |
|---|---|
| `counts_a_copy_and_its_original_as_two_holders_only_while_both_answer` | Any count of 5 or more stored cells. |
| The oracle's `check_status` | The device's own previous ID, or a replaced one, as the other holder. |
| The oracle's `find_holder_loss` | The restore or forced removal of any recipient as the cause of a loss, although it never had the blob and every holder went without force. |
| `custody` and `loss` in `promise-check` | A destroyed original and its restored backup as two holders. |
| `failure` in `promise-check` | "is not a member" after any removal that another device had started, at any time. |

**Cause.** Each was relaxed for one legitimate case, with a condition that was wider than that case.

**Fix.**
- The test requires an exact count of cells.
- The other holder is another disk, which has been seen since the last copy of its directory joined.
- The owner of a mailbox copy is a holder only of a blob that became `sent` after another member had requested the removal of its
  uploader. The remover's drain can miss that blob, so the mailboxes can have its only copies.
- Two directories of one device are two holders only if the earlier one has run since the later one was opened, or if the later one is an
  undetected copy.
- The removal began before the remover joined, and is committed or pending. No member list may ever have both devices, and the final one
  must lack the target.

The oracle is stricter than the protocol in one case: it judges a skip by the skipped blob's author, not by that of the waiting blob.

These remain loose:
- `find_holder_loss` needs the failure of one holder, not of all. `find_supplier` and `check_departures` check the others.
- `check_status` asks whether the other holder has received the blob, not whether it keeps it for each member. It checks only a count of 0,
  and ignores replacement after a fork.
- `is_mailbox_holder` also counts a released or partial copy, and a removal request that was later rejected.
- `promise-check` takes a directory that ran for one that received and answered. It does not see when a pending removal commits, so it
  misses one that commits after the remover joined if no device listed the members in between.

**Cost.** None for the product.

**Test.** In `oracle/tests.rs`, `rejects_a_status_whose_other_holder_is_the_original_that_the_device_has_replaced` and
`rejects_a_loss_whose_only_cause_is_the_restore_of_a_recipient_that_never_had_the_blob`. In `promise-check/tests/test_rules.py`, four `failure`
histories, one for `custody` and one for `loss`.

## Tests that fixes had weakened

**Found by** a model that reviewed the changed tests.

| Test | It had come to accept | Now |
|---|---|---|
| `delivers_only_records_that_removal_keeps` | No delivery until the remover upgrades | It requires the blobs, and `waiting` for the remover, before that. |
| `test_handover_after_an_interrupted_remove_keeps_a_holder` | A kill before the claim, which shows nothing | The kill follows the claim's bytes, and the removal must commit. |
| `test_upgrade_of_a_running_relay_and_its_devices` | Any warning that ends | Only that of a gateway before its first report |
| `nodes_that_stopped_one_by_one_restart_without_any_one_of_them` | Only stops 5 s apart | Also 0.5 s apart, as at first |
| The fault `hidden-rollback` | Fewer than half of its rollbacks within 5 s of the start | A test had only those. `rollbacks_alone_keep_every_promise` has replaced it. |
| The tests of lagging nodes | Any number of position reports at no cost | One per peer and step is free. Another test counts all of them, and allows 1.5 s for the detection, because the original 1 s no longer suffices. That is a cost of [8.5](bug-8.5-short-rollback-votes.md). |

The order of service under overload is checked in virtual time, and with one real node (20.204). Every test of `copies.rs` and `restores.rs` also runs with restores that keep the instance ID (`snapshots.rs`).
