# 20.58 The simulator reports a false `synced` after relay data loss in one of 600 seeds

Open, and not diagnosed. It may be one of 20.51 to 20.55.

**Found by** the device simulator, run by the model that fixed 20.50.

**Symptom.** `sorrel-sim simulate --profile relay-wipe --seed 122` fails with a premature `synced`, before and after the fix of 20.50.

**Cause.** Unknown.

**Attempt.** None yet.

**Test.** None: a seed's schedule changes with the protocol.
