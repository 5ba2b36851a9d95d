# 20.82 A backup of 0.1.0 from before an `add` that upgrades first is falsely `synced`, and locks out the added member

Open.

**Found by** a model that tested upgrades.

**Symptom.** Under 0.1.0, a phone is backed up and adds a laptop, which sends 5 blobs. The backup is restored, and upgrades first. Its `recv` exits with 0 and no blob, and its own
blob is `delivered` to nobody. The laptop is in no group, without `upgrade_conflict`. If the laptop upgrades first, both are complete.

**Cause.** `Import::follow_epoch` awaits only the peers of the backup's roster, so a roster of one needs no confirmation. Nobody adds the unlisted member again.

**Attempt.** None was completed.

**Test.** None yet.
