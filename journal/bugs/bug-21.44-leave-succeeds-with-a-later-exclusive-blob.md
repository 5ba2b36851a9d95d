# 21.44 An unforced leave succeeds although a blob that was sent meanwhile is exclusive

Found by the `lifecycle` simulation, seed 6600221. Release 0.3.0 passes that seed. Its schedule can differ, so that does not show a regression.

**Symptom.** `sorrel-sim simulate --seed 6600221 --trace` fails with `premature synced: device8 lacks blob27, which was sent before its drain began`.
The group has lost a blob that was `sent`. Only the directory of its author, which has left without force, still has it.

| Time | The trace shows, in a group of device3 and device5 |
|---|---|
| 00:50:48 | device5 requests an unforced leave. |
| 00:59:44 | Its drain ends. |
| 00:59:45 | It sends blob27. device3 is destroyed, and restored as device7 from a backup of the previous epoch. |
| 00:59:49 | device5's claim of the next slot returns `Unavailable`. |
| 00:59:51 | blob27 is `sent`: it is in device3's mailbox. |
| 01:00:04 | After a crash, device5 claims the slot again. The winner is its `Leave`, which finishes with `Ok`. |
| 01:00:47 | device7 reads that mailbox. blob27 enters no inbox. |
| 02:03:20 | device3 is removed. device8, which device7 has added, reports `LostHistory(NoMemberWithHeads)` and then `synced`. |

**Cause.** A claim cannot be withdrawn, and `send` invalidated the check that preceded it. The oracle's message misled.

- `synced` is not premature. The `LostHistory` entry covers blob27, also for `is_reported_lost` in `oracle/losses.rs`. But `is_seen_or_lost` discards the error of `check_loss`.
  Breakpoints show that `justify_loss` finds no supplier and then searches for a permitted cause. By the code none applies, so the discarded error is `ForbiddenLoss`:
  the author has left without force, and `is_mailbox_holder` counts a mailbox only if a peer has requested the author's removal.
- Inferred, because the trace omits the values of claims: `Changes::drive` found `exclusive_count` zero at 00:59:44 and claimed `Leave`. The device accepted blob27 while that claim was open.
  The check after the crash can only claim `Empty`, which loses if a replica has stored the first claim.
- Inferred: device7 could not decrypt the mailbox's copy, because its backup precedes the link key. It did learn of device5's earlier blobs, and statuses use the identity secret.

**Fix.** `send` fails with `LeavePending` while a stored, unforced `Leave` has claimed the current slot. A blob that precedes the claim causes `ExclusiveBlobs`.
Once another entry wins the slot, sends work again and the leave is checked again. `check_synced` now returns the error of `check_loss` for a blob that a loss report covers.
Documenting that a leave covers only earlier blobs would have weakened the guarantee.

The other departures do not have this gap. A handover's success is computed in one transaction and bound to the last own blob. A removal does not endanger the remover's
own blobs, and a device cannot remove itself.

**Test.** `send_at_any_step_of_an_unforced_leave_is_refused_or_rejects_the_leave` interrupts a leave every 10 ms, with and without a restart, and then sends.
