# 7.2 `refresh` brings back a revoked access token

**Found by** a model that tested the operator's tools.

**Symptom.** After a restore, every gateway's file had only the revoked token of a gateway that had been removed since the backup.

**Cause.** Tokens and keys were read from the first listed gateway and node. A removed machine is not copied back, so its directory is the backup's.
Only the reports of running gateways guarded that.

**Fix.** `cluster/shared_secrets.rs` selects the latest version among all directories, for every command, and fails if two are unrelated. Superseded
tokens are recorded as revoked. `refresh` also needs a running gateway that accepts the result, since otherwise all files may be outdated.

**Cost.** `refresh` fails after 15 s without a gateway. Commands read each process's file instead of one.

**Test.** `refresh_keeps_the_current_secrets_when_the_first_gateway_was_removed`.
