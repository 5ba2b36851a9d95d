# 20.322 A restored author releases originals ahead of its redeposit

**Found by** a model that tested custody on real processes.

**Symptom.** A restored device was the last holder after another's handover. Its forced removal lost 9 sent blobs of its earlier ID, which the relay had stored when it became the last holder.

**Cause.** Its redeposit put the mailbox under pressure, under which the wiped device counts as a holder. The limit of [20.250](bug-20.250-last-holder-misses-a-release.md) applied only to an uploader's
releases, and a restored device is also the custodian of its earlier branch.

**Fix.** Without a reliable holder, a custodian's releases also end at the confirmed part of its redeposit.

**Cost.** Those originals use their quota until the owner or a second holder syncs.

**Test.** `redeposits::restored_author_releases_no_original_ahead_of_its_redeposit`.
