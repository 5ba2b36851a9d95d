# 7.5 A gateway with an invalid or outdated relay key is healthy, and serves no device

Fixed, apart from a case of the [fault model](../../docs/fault-model.md#nodes).

**Found by** a model that tested recovery.

**Symptom.** After one changed character in `relay_key`, or a rebuild from a backup from before `rotate-key`, no device could send. `--check`, `/health`
and `status` reported success.

**Cause.** A gateway had no key to check the signature with, and never tried its key. A device keeps the highest epoch that it has seen, and nothing
counted the requests that failed for it. A counter as the epoch repeats after a restore, so one rotation could leave the devices locked out too.

**Fix.**

- The gateway's file has `verifying_key`. `refresh` adds it to a file of 0.2.0; until then `status` warns, and a reload rejects another key of the same epoch.
- The gateway reads a random slot under its key every 15 s, and is unhealthy while the nodes cannot open that.
- Nodes count requests under a later key. While those outnumber the answered ones, `status` is unhealthy and names the remedy, and an alert pages.
- The epoch is the Unix time, so one rotation supersedes every key that was lost with the machines.

**What remains.** The rebuilt relay does not resume by itself. A device cannot tell these two executions apart:

1. The operator has lost all machines, and started the files from before the rotation.
2. The old key has leaked, which is why it was rotated, and its holder controls a gateway. It answers `UnknownKeyEpoch` to the new key, and announces the old one.

Both sides have the same secrets, apart from the signing key, which no server holds. Falling back in the first execution gives the attacker of the
second every mailbox ID with its address, and lets it forge confirmations. So the device waits for a key that the operator signs anew.

| Option | Why it was rejected |
|---|---|
| Derive each key from the previous one, or from another secret of the nodes | A leaked `secrets.toml` then yields every later key, so a rotation ends no leak. |
| A server signs a new key by itself | It needs the signing key, which cannot be rotated, and lets its holder substitute any key. |
| `set-relay` forgets the epoch | Apps call it for a token rotation, which follows the same leak. It also takes an action per device, and the rotation only one. |

**Cost.** Four more bytes per request after a rotation. One link and one slot read per gateway every 15 s.

**Test.** `sorrel/tests/cluster/relay_key.rs`, all four. `test_device_does_not_return_to_the_relay_key_of_an_old_backup` in `regressions/tests` asserts the default.
