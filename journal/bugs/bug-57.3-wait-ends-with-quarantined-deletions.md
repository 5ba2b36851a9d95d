# 57.3 A new device without the heads reads a blob that its adder has deleted

**Found by** `deletion` seed 57200302, by the rule "late disclosure".

**Symptom.** A restored backup without the heads added a device, and pushed its deletion. The new device then showed the deleted blob, which came from a member that lacked the deletion.

**Cause.** The adder's last status had overtaken the deletion. So the quarantine was empty when the device requested the drain that ends its wait, and it did not look again after that drain.

**Fix.** The wait ends only if no deletion is blocked after the drain either. That caused [87.2](bug-87.2-new-device-gets-no-blob.md), so the device now checks such deletions against its reservation.

**Test.** `new_device_without_heads_gets_the_blobs_of_its_adder_and_no_deleted_one` in the simulator's tests.
