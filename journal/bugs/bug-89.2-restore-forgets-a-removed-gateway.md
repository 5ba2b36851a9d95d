# 89.2 A gateway that was added and removed after a backup keeps a valid certificate

**Found by** a model that followed the operations guide on real processes.

**Symptom.** After the restore, `remove-gateway` did not know that gateway, and `rotate-token verify` passed without revoking its certificate. Its old token was revoked, so it served devices only with the current one in its file.

**Cause.** Until `verify`, only the operator's `cluster.toml` had the certificate's digest.

**Fix.** The digest is part of the record that the nodes keep. A backup that lacks it is refused, and `refresh` takes it.

**Cost.** One more field in the record and in version 4 of the links. `remove-gateway` warns about nodes that have not stored it.

**Test.** `test_verify_revokes_a_gateway_that_was_added_and_removed_after_the_backup` in `regressions/tests/test_refresh.py`.
