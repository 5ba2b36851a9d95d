# 30.17 `Lost`, although every blob of the range was deleted

**Found by** two models that tested deletion with pruning.

**Symptom.** A new device reports a deleted blob and its deletion as lost.

**Cause.** A pruned deletion is only attached to an answer, and never entered its stream.

**Fix.** That of [24.21](bug-24.21-attached-deletion-is-reported-lost.md): an attached deletion that ends a gap is stored like a stub.

**Test.** `test_new_device_gets_no_loss_report_if_every_blob_is_deleted`, and the rules "empty loss" and "empty loss in archive".
