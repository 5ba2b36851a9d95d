# 64.4 After relay data loss, a restored device defers blobs that no deletion lists

**Found by** `notes` seed 64100064, which fails with "forbidden deferral". It was the only failure among 2,100 seeds.

**Symptom.** A restored device that is still recovering reads `Deferred` for the numbers 8 to 10 of another restored device. Number 10 is a deletion, 8 repeats a deleted blob, and 9 is an ordinary blob. The oracle permits only the deferral of deletions and of the blobs that they list.

**Cause.** Not established. The relay had released the copies of 8 and 9. The trace suggests that the fix of 54.3 defers the whole gap up to a quarantined deletion, or holds 9 behind the repetition. The run ends at the violation, so it does not show whether the blobs arrive later.

**Fix.** Open. Either the device or the oracle's `may_defer` is wrong.

**Test.** `restored_device_defers_only_quarantined_records_after_a_relay_loss` is an expected failure with that seed.
