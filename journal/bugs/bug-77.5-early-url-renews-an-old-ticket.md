# 77.5 A device that gets the new URL before the notifier's restart is not woken

Open.

**Found by** a model that tested the fix of [43.3](bug-43.3-notifier-keys-are-not-rotated.md) on real processes.

**Symptom.** After `rotate-root finish`, the device gets no push until it syncs again. Nothing is lost.

**Cause.** The new URL makes it renew its ticket once, and a notifier that has not restarted issues one of the old key. `rotate-root start` prints the right order of steps, but nothing checks it.

**Attempt.** None was built.

**Test.** None.
