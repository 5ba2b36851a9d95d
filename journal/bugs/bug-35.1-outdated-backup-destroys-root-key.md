# 35.1 `rotate-root start` in an outdated backup overwrites the offline root key

**Found by** a model that tested the operator's tools on 0.4.0.

**Symptom.** In a copy of the directory from before a rotation, `start` warned that no node answers, succeeded, and replaced the root key that the devices pin. `verify` succeeded there without contacting any process.

**Cause.** A refused certificate looked like an outage. The key file's `previous_seed`, which exists for an interrupted `start`, was accepted for good, and the file kept only two keys.

**Fix.** Three rules, [each enough by itself](../decisions/root-rotation.md#backups-and-open-rotations):

- A connector remembers what each handshake has shown. If [at least as many](bug-50.5-one-node-confirms-outdated-backup.md) nodes have an unknown authority as answer, every command fails and says so.
- The key file only grows, so no command can remove a key from it.
- A file with a later key than the URL's root is accepted only after an interrupted `start`, or if the running nodes confirm the directory.

`verify` always asks the processes. `--root-key` may not name the signing key. After an interrupted `start`, the commands that write files ask for its repetition.

**Cost.** `root-key.toml` has the optional key `earlier_seeds`. Each interrupted `start` adds 128 characters to the URL.

**Tests.** `test_outdated_backup_does_not_destroy_the_offline_root_key` in `regressions/tests/test_root_rotation.py`. `test_rotation_sequences.py` checks the key file after every command.
