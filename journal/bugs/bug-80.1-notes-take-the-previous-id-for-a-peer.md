# 80.1 The notes app takes its previous ID for a peer's, and recreates a deleted note

**Found by** CI under load. `test_restored_device_recreates_no_note_that_a_peer_removed` then failed in 1 of 80 repetitions. The code is that of 0.4.0.

**Symptom.** A backup has a note that it had not yet sent. Its original sends it, a peer deletes it, and the restored backup brings it back.

**Cause.** A restored device takes its new ID some round trips before the roster lists it. `is_own_id` read the previous ID only from the roster. In that interval it took the directory for a copy of a peer's, and gave its files a new nonce.

**Fix.** The app asks the device, which stores all its IDs, with `Client::list_earlier_ids`. A first fix read `Progress::previous_id`, which missed a restore that an earlier process had begun.

**Cost.** One more method of the Rust client.

**Test.** The cases `interrupted` of that test. A proxy forwards nothing once the device has its new ID, and the app then runs offline.

The same fix ends 88.7, which a model found that tested restores: after two restores the app followed `previous_id` for only one step.
