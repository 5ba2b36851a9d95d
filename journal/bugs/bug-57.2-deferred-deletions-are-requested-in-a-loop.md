# 57.2 A recovering device requests deferred deletions in a loop

**Found by** `deletion` seed 57000204, as a livelock.

**Symptom.** Two restored devices downloaded the same deletions from every member, ten times a second, for as long as their recovery waited.

**Cause.** Each new drain repeats an answered request for deferred records that are still missing. An answer with attachments causes a drain, and its deletions stay in quarantine.

**Fix.** A drain repeats no such request while deletions wait for the proof of the epoch. The end of the recovery counts as a drain.

**Test.** That seed, in `keeps_every_promise_with_quarantined_deletions_after_relay_losses`.
