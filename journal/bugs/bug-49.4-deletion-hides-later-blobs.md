# 49.4 After relay data loss, a deletion hides its author's later blobs

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** Two members were online and a third was dormant. One got none of the other's blobs, because an earlier deletion was in its quarantine. The fix of 30.3 had caused this.

**Cause.** A quarantined deletion is a gap in its stream, and leaves the quarantine only after the recovery.

**Fix.** A gap that has only such deletions and the records that they list is deferred, if records wait for it. The device stays `waiting`.
At first that omitted the streams of restored authors ([54.3](bug-54.3-restored-deleter-hides-later-blobs.md)).

**Cost.** The app gets a `Deferred` entry, and the `Deletion` out of order.

**Test.** `test_deletion_quarantine.py`, and `deletion_from_before_a_relay_loss_delays_no_later_blob` in the simulator's tests. The oracle permits that deferral after a wipe or the deleter's removal, and not `synced` with it.
