# 19.5 The checkers excuse too much

Open in part.

**Found by** a model that reviewed the code.

**Symptom.** No checker had found a bug of groups 1 to 3.

**Cause.** The device simulator excuses every unsealed marker read. `promise-check` accepts any loss of unknown
size after a removal or a copy. Raft is outside every deterministic test.

**Attempt.** The schedules now include backlogs behind a partial upload, low-memory processes, wipes after a handover, and damage on a majority of replicas, and loss reports are checked
for every `seq`. `synced` has no exemption after a wipe, and only a fork that every device reports ends a run early. The others remain.

**Test.** None yet for those.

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
- The test requires exactly 25 cells.
- The other holder is another disk, which has been seen since the last copy of its directory joined.
- The owner of a mailbox copy is a holder only of a blob that became `sent` after another member had requested the removal of its
  uploader. The remover's drain can miss that blob, so the mailboxes can have its only copies.
- Two directories of one device are two holders only if the earlier one has run since the later one was opened, or if the later one is an
  undetected copy.
- The removal began before the remover joined, and is committed or pending. No member list may ever have both devices, and the final one
  must lack the target.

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

**Weakened checks.** A model that reviewed the changed tests found these:

- `promise-check` does not require a skipped blob (13.1) to arrive although a member holds it. Both `is_skippable` follow the rewritten promise.
- `delivers_only_records_that_removal_keeps` does not check the blobs before the remover upgrades.
- The oracle's `waived_ids` (13.5) exempts more than the abandoning device.
