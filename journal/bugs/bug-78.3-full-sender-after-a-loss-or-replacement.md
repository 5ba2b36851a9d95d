# 78.3 A full sender of a pair never prunes after relay data loss, or after its peer is replaced

Open. It is the remainder of [73.2](bug-73.2-full-sender-of-a-pair-never-prunes.md).

**Found by** a model that tested that fix on real processes.

**Symptom.** Small own blobs have filled the phone, and a reply does not fit. Its only peer has acknowledged all of them, but they stay `sent`, and `prune` frees nothing. Nothing is lost.

**Cause.** By reading: `delivered` does not advance during a recovery, which ends only with a drain. The case of the replaced peer was not traced.

**Attempt.** None was built.

**Test.** `full_sender_prunes_after_relay_data_loss`, an expected failure. The replaced peer has none.
