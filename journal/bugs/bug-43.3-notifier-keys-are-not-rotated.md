# 43.3 A root rotation keeps the notifier's leaked keys

**Found by** a model that tested the fixes of group 35.

**Symptom.** After `rotate-root verify`, the notifier's `seed` and `vapid_key` are those of the leaked directory. Their thief can open a ticket or a registration that it obtains, and push to that endpoint. It reads no blob.

**Cause.** The rotation only signs the notifier's key again.

**Fix.** `start` replaces both, and keeps the previous ones until `finish`. Until then the notifier opens the earlier tickets, and repeats a refused Web Push request with the previous `vapid_key`.
It ignores the previous keys once its certificate has no predecessor, so `verify` covers them. A device renews its ticket when it gets a URL with another verifying key.

The rule is that keys which the current signing key has not signed are replaced. So it also holds for a repeated command, and for files that were copied back.

**Cost.** Apps with Web Push must subscribe with the new `vapid_public_key`. After `finish`, a device gets no push until it has synced with the new URL and the restarted notifier, and one that runs 0.4.0 none until its renewal, within 30 days.

**Tests.** `test_root_rotation_replaces_the_keys_of_the_notifier` and `test_device_is_woken_during_and_after_a_root_rotation` in `regressions/tests/test_root_rotation.py`,
and `accepts_the_previous_keys_only_during_a_root_rotation` in `sorrel-notifier`.
