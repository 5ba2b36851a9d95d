# 33.5 After an abandonment, a device gets `sent` in an ended epoch

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The relay loses its data. A restricted device that has missed a roster change abandons a silent member. It is then `synced` and gets `sent`, even if it has been removed, and no member gets the blob.

**Cause.** A recovery trusts its epoch once every member has answered or is abandoned. 0c7548e2 exempted that state in the oracle.

**Attempt.** None was built. No blob should become `sent` while a recovery rests on an abandonment.

**Test.** `test_sent_blob_of_a_device_that_has_abandoned_a_member_arrives`, an expected failure.
