# 35.2 A root rotation keeps or reinstates leaked secrets

**Found by** a model that tested the operator's tools on 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| The final URL had the leaked token of an open token rotation. | `start` reused `rotate-token start`, which generates nothing while there are two tokens. | It always appends a token. |
| The `rotate-key` that follows activated the leaked key of an open key rotation. | The same | `start` records the newest key's epoch in `cluster.toml`. `rotate-key start` then appends a key, and the other steps refuse the old one. |
| After the restore of the backup from `start`, added nodes trusted the leaked authority. | Nothing compared authorities. | A running process or a copied file that has dropped the old authority makes the directory outdated, and `refresh` drops it too. |
| `refresh` of a backup from before `start` signed with the leaked key, and locked out the devices with the new URL. | The same | A process or file with a successor that the directory lacks makes every command fail. |
| A restore between `start` and the gateways' restart put the leaked token back into the URL. The seeded sequences found this. | The gateways' copied files decided the token. | `start` records the earlier tokens' digests. `refresh` keeps the URL's token after them, and `verify` refuses a URL with one. |
| The new root key replaced a symbolic link in the directory. | An atomic write renamed over the link. | Every such write replaces the link's target. |

`root_files.rs` has the rule: `ca.pem` decides, and the other files are derived from it. So `finish` writes it first, and `verify` and `refresh` complete an interrupted one.

**What remains.** If all machines are lost, nothing shows that a backup from between `start` and `finish` is outdated. `status` warns while the old authority is valid.

**Cost.** A gateway can have three tokens, and a node three relay keys. Commands read each `tls.pem` of the directory.

**Tests.** `regressions/tests/test_root_rotation.py`, and the seeded sequences of `test_rotation_sequences.py`.
