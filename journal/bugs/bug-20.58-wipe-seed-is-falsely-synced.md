# 20.58 The simulator reports a false `synced` after relay data loss in one of 600 seeds

**Found by** the device simulator, run by the model that fixed 20.50.

**Symptom.** `sorrel-sim simulate --profile relay-wipe --seed 122` fails with a premature `synced`, before and after the fix of 20.50.

**Cause.** Not diagnosed by itself. It was probably one of 20.51 to 20.55.

**Fix.** Theirs. Since then, no premature `synced` has occurred in 10,000 seeds, without the oracle's exemptions. Other violations have (20.74).

**Cost.** None of its own.

**Test.** The `relay-wipe` schedules. Seed 122 now has another schedule.
