# 20.292 Copies of older notes on a restored device revert them everywhere

**Found by** a model that tested recorded histories.

**Symptom.** No peer was online during the first run after the restore. Each copied note became a conflict, which the old text often won.

**Cause.** The fix of 20.125 had undone 20.148 for restored devices.

**Fix.** A restore begins an initial sync again. The directory stores the nonce of its previous ID until that ends, so its files still repeat its original's changes.

**Cost.** A restored directory with new files sends nothing until the history has arrived. `initial_sync` in version 3 of `state.sqlite` gains a column.

**Test.** `test_copies_of_earlier_versions_on_a_restored_device_revert_no_note`.
