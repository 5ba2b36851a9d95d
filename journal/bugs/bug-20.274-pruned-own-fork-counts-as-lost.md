# 20.274 A device that was restored under 0.1.0 gets a false loss report after both upgrades

**Found by** a model that tested the changes to custody and the upgrade.

**Symptom.** It had got back a blob of its original, and pruned it, before 0.2.0 converted its directory. It lacks nothing, and reports a loss of unknown size. If it has pruned blobs of two senders, their last holder's `handover` fails.

**Cause.** A regression from 20.186, whose old behavior was a silent loss. That record has never had an inbox entry, so it counts as omitted.

**Attempt.** None was built. Release 0.2.0 does put such records into the inbox, and both kinds are the same stored value once they are pruned. Not counting them would hide as many real omissions, so the report stays.

**Fix.** If the pruned cursor proves that such a record has had no entry, it does not count. After pruned entries of several senders there is no proof: the record had an entry under 0.2.0 and another record is a header,
or it had none and nothing is missing. The device then gets a `LostHistory` entry, which means possibly none. It [fetches the candidates again](bug-20.270-unproven-records-are-not-recovered.md), so their holder's `handover` succeeds.

**Test.** `regressions/tests/test_upgrade_false_loss.py`.
