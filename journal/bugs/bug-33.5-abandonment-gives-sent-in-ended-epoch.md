# 33.5 After an abandonment, a device gets `sent` in an ended epoch

`sent` is fixed. No algorithm exists for `synced` on a removed device, which the [fault model](../../docs/fault-model.md) has.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The relay loses its data. A restricted device that has missed a roster change abandons a silent member. It is then `synced` and gets `sent`, even if it has been removed, and no member gets the blob.

**Cause.** A recovery trusts its epoch once every member has answered or is abandoned. 0c7548e2 exempted that state in the oracle.

**Fix.** An abandonment proves no epoch. The device is `synced`, after its `LostHistory`, and uploads its blobs. None becomes `sent` until a member with complete heads has answered, every member has, or the device has won a slot. The same holds for a new device that abandons every member with heads, since it could not notice a loss.
An abandonment could instead claim a slot, as a forced removal does. But that forks the log for good where the dormant member would have repaired it.

A new device may still have a status from before the loss, so an abandoned member has not answered until it is heard from.

**What remains.** A device that was removed is `synced` after the abandonment. A restricted tablet and the relay have the same bytes in these executions:

1. The phone is destroyed. The relay loses its data.
2. The phone removes the tablet, and sleeps. The relay loses its data.

Only the phone and the relay can have stored the removal, since the tablet was offline. In the first the tablet must get `synced`, and in the second `removed`. So the default is to wait, for good. Only the app's forced removal of the phone ends that, which states that the first execution holds. To refuse it would leave the tablet `waiting` for ever in the first, since no member is left that could remove the phone. An unrestricted device gets the same `synced` from the same call, on a branch of its own. In the second execution the `synced` follows a `LostHistory`, comes with a `wait_cause` and without `sent`, and ends when the phone syncs. An independent model has tried to refute this argument, and upheld it.

**Cost.** If the abandoned member never returns and no member may remove it, that device gets no `sent` again, and so signs no deletion that follows a blob. Its `wait_cause` says so.

**Test.** `test_sent_blob_of_a_device_that_has_abandoned_a_member_arrives`, three tests in the simulator's `abandonment.rs`, and the oracle's rule "sent in an ended epoch", which the first of them breaks without the fix. `removed_device_that_abandons_its_remover_after_a_loss_is_not_synced` shows that case, and `restricted_device_waits_after_a_loss_until_its_app_abandons_the_silent_member` asserts the default. The oracle's `tests/abandonment.rs` shows that its exemption needs each of its conditions.
The simulated user still discards a device whose later entries no running member knows, since that can never converge, but only one that withholds `sent`.
