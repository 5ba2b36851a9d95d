# 20.321 After relay data loss, the outbox and a redeposit upload the same blobs

**Found by** a model that tested custody on real processes. The fixes of [20.250](bug-20.250-last-holder-misses-a-release.md) and [20.254](bug-20.254-lost-redeposit-is-not-repeated.md) caused it.

**Symptom.** A backlog of 65% of the quota filled the mailbox after all nodes were erased. The forced removal of its author then lost the last 7 of 68 sent blobs.

**Cause.** The loss rewound the outbox and a presumed redeposit of the same records, which have different cell IDs. Neither reached the end.

**Fix.** A redeposit pauses at the first record whose original is in the current mailbox, or is still to be uploaded. Each probe of the owner then includes the first cell of each of those originals.
The redeposit continues through the last one that is missing or released, and in a new epoch through all that were confirmed.

**Cost.** One cell ID per paused record in each probe. A release from the current mailbox that the author has missed is repaired up to `R`/4 later. No stored format changes.

**Since then.** [Inspections](../decisions/redeposits-by-inspection.md) have replaced the pause and these probes.

**Test.** `redeposits::uploads_each_blob_once_after_relay_data_loss`, and for the probe `resumes_a_paused_redeposit_when_a_probe_misses_its_originals`.
