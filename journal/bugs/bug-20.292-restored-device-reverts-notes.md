# 20.292 Copies of older notes on a restored device revert them everywhere

**Found by** a model that tested recorded histories.

**Symptom.** No peer was online during the first run after the restore. Each copied note became a conflict, which the old text often won.

**Cause.** The fix of 20.125 had undone 20.148 for restored devices.

**Fix.** A restore begins an initial sync again. The directory stores the nonce of its previous ID with the new files of its first run, so those still repeat its original's changes. A first version kept that nonce for later edits too, and silently undid those that equaled the original's.

**Cost.** A restored directory with new files sends nothing until the history has arrived. Version 3 of `state.sqlite` gains the table `restored_files`.

**Test.** `test_copies_of_earlier_versions_on_a_restored_device_revert_no_note`, `test_restored_device_recreates_no_note_that_a_peer_removed` and `test_edits_after_the_first_run_of_a_restored_device_are_kept`.
