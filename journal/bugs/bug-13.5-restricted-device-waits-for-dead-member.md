# 13.5 A restricted device waited for a dead member for good

**Found by** a model that tested recorded histories.

**Symptom.** It got neither a loss report nor the later blobs.

**Cause.** Only a forced removal ended the wait, and it may not make one.

**Fix.** Its forced removal of a silent member abandons that member locally (`repair/abandonment.rs`): gaps, heads and a recovery no longer wait for it, until it is heard from. The call
still fails, because a success would tell the user that a stolen device is locked out. A separate call was rejected: apps already answer `waiting` with a forced removal.

**Cost.** One singleton, and the error `NotRemoved`, after which the device has changed. The dead member's mailbox still fills, and then refuses this device's blobs.

**Test.** `abandonment.rs` in the simulator's tests, and `test_restricted_device_can_accept_the_loss_of_dead_members`. A random schedule no longer ends early when no member may remove a lost one.
