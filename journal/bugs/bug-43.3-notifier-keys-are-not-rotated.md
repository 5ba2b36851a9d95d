# 43.3 A root rotation keeps the notifier's leaked keys

Open.

**Found by** a model that tested the fixes of group 35.

**Symptom.** After `rotate-root verify`, the notifier's `seed` and `vapid_key` are those of the leaked directory. Their thief can open a ticket or a registration that it obtains, and push to that endpoint. It reads no blob.

**Cause.** The rotation only signs the notifier's key again.

**Why it is open.** With a new seed, every sleeping device could not be woken until it renews its ticket, and a new `vapid_key` voids each Web Push subscription. An overlap of two keys, as the relay key has, is a new feature. None was built.

**Workaround.** Delete `notifier_address` from the gateways' files and the directory `notifier`, and run `refresh` and `add-notifier`, at that cost.

**Test.** `test_root_rotation_replaces_the_keys_of_the_notifier` in `regressions/tests/test_root_rotation.py` is expected to fail.
