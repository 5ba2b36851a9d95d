# 91.2 Two disk replacements since a snapshot defeat the stamps

**Found by** a model that tested the [stamps](bug-33.4-restore-of-all-nodes-is-not-noticed.md#stamps) on real processes.

**Symptom.** Two of three disks are replaced one after the other, and later all nodes return to earlier snapshots. Although the gateway has kept running, a device is `synced` without sent blobs.

**Cause.** A node ignored a stamp of another incarnation, which could be that of an earlier disk. So only the third node drew an incarnation, and it rejoined from the other two.

**Fix.** A stamp has the version of its node's map. A disk that has voted has the map that registered it, so a stamp of another incarnation with a later map is from a later disk. The stamp also has the loss number, so that a second restore
of one snapshot gets a higher number than the first.

The same model refuted the first version before it landed (91.4). A restored cluster uses map versions again, so a gateway that returned late with such a stamp caused a second, false loss. The stamp now counts only if its loss number is not below the map's.

**Cost.** 16 bytes per stamp.

**Test.** `test_recipient_that_connects_before_the_sender_is_not_falsely_synced` with two erased disks, and `test_gateway_that_returns_after_a_recovery_causes_no_second_one`.
