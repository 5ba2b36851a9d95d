# 20.83 A backup of 0.1.0 waits for the blobs of a device that was added and removed since

Open.

**Found by** a model that tested upgrades.

**Symptom.** It was `waiting` after 400 s, beside an online holder.

**Cause.** From the source: `build_inventory` omits the removed author's identity, because the backup's original had acknowledged its records.

**Attempt.** None was completed.

**Test.** None yet.
