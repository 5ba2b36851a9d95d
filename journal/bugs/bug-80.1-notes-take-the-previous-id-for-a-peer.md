# 80.1 The notes app takes its previous ID for a peer's, and recreates a deleted note

**Found by** CI under load. `test_restored_device_recreates_no_note_that_a_peer_removed` then failed in 1 of 80 repetitions. The code is that of 0.4.0.

**Symptom.** A backup has a note that it had not yet sent. Its original sends it, a peer deletes it, and the restored backup brings it back.

**Cause.** A restored device takes its new ID some round trips before the roster lists it. `is_own_id` read the previous ID only from the roster. In that interval it took the directory for a copy of a peer's, and gave its files a new nonce.

**Fix.** It also reads `Progress::previous_id`. Open if an earlier process has ended in that interval, because the client then reports no previous ID.

**Cost.** None.

**Test.** That test, which reaches the interval only by chance. With a temporary wait for the new ID before `is_own_id`, it failed 30 of 30 runs without the fix, and none of 30 with it. The remainder has no failing test.
