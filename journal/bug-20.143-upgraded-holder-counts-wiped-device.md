# 20.143 A member that has answered a handover on 0.2.0 still counts the wiped device as a holder

Open.

**Found by** a model that tested the clients.

**Symptom.** A phone sends 5 blobs to a laptop on 0.2.0, and gets `safe to wipe`. The laptop, upgraded or not, can then `leave` without force although it is the last holder.
If it upgrades before the handover, `leave` fails.

**Cause.** From the source: 0.2.0 does not store `is_handing_over`, and `has_answer` in `holders/handover.rs` accepts its answer.

**Attempt.** None was completed.

**Test.** None yet.
