# 77.5 A device that gets the new URL before the notifier's restart is not woken

Open.

**Found by** a model that tested the fix of [43.3](bug-43.3-notifier-keys-are-not-rotated.md) on real processes.

**Symptom.** After `rotate-root finish`, the device gets no push until it syncs again. Nothing is lost.

**Cause.** The new URL makes its renewal due, but it refuses the key of a notifier that has not restarted, which only the previous signing key has signed. So it keeps its old ticket, and renews at its next sync.
`rotate-root start` prints the right order of steps, but nothing checks it.

**Why it is open.** That notifier has only the leaked keys, so any ticket that it issues must end with `finish`. The device is then in the position of one that never got the URL.
Only a command that withholds the URL until the restart would help, and that changes the procedure for every operator. Nothing was built.

**Test.** `test_device_that_gets_the_new_url_early_is_woken` in `regressions/tests/test_root_rotation.py` is expected to fail.
