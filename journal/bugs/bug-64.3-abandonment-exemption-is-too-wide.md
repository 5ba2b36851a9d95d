# 64.3 The oracle excuses `sent` after any past abandonment

**Found by** a model that reviewed the fix of [33.5](bug-33.5-abandonment-gives-sent-in-ended-epoch.md).

**Symptom.** None was seen. While any member slept, a device that wrongly withheld `sent` would have passed.

**Cause.** `awaits_abandoned_member` required only a past abandonment and any `wait_cause`.

**Fix.** The abandoned member must still be in the device's roster, and must not be running. The cause must be `History` or `RelayDataLoss`, and the oracle must have seen a report of lost history or, for the latter, a relay data loss.

**Test.** The simulator's `abandonment.rs`, and its random schedules.
