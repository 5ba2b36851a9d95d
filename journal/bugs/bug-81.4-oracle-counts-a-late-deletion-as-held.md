# 81.4 The oracle calls a report false whose range includes a deletion that the device has

**Found by** a model that ran `notes` seed 81012200, which failed with "false loss".

**Symptom.** A copy reported pruned history as `Lost`. The range included the number of a deletion that it had already applied, outside its stream.

**Cause.** The oracle was wrong. Another member had deferred that range, and a gap in its forked stream then ended at the same deletion, which so entered its stream. That made it a holder, although it had nothing that the reporter lacked.

**Fix.** A member that has skipped a deletion is no holder of it for a device that stores it.

**Test.** That seed, which needs commit fa92c3b5 for its schedule.
