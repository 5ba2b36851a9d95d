# 40.8 After relay data loss, a new device's backup and its adder each name the other

**Found by** `notes` seed 41002626. The fix of 30.16 had caused it.

**Symptom.** Both devices were online and `waiting` for good. Neither named the original, whose removal ends that wait.

**Cause.** The adder's deletions had arrived, but stayed in the quarantine until the epoch was proven. The copy still listed its adder as silent, and it lists its original only if no other member is.

**Fix.** An adder whose push is confirmed is not silent while its deletions wait for that proof.

**Cost.** None.

**Test.** `backup_of_a_new_device_names_its_original_after_relay_data_loss`.
