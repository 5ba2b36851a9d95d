# 35.3 A root rotation cannot finish, or strands a device

**Found by** a model that tested the operator's tools on 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore during the rolling restart, `finish` always failed. | A machine's old `tls.pem` had replaced the new one, and no command issued it again. | `start` and `refresh` issue each certificate whose authority is not that of `ca.pem`. |
| `verify` always failed if only gateways reach the notifier. | It dialed the notifier itself. | Gateways report the notifier's authorities. |
| A device whose URL ends after the token refused every rotated URL, and members with the whole URL refused its link code. | It takes the verifying key for the root, but in a new cluster that key signed nothing. | A new relay's chain begins with its verifying key. A device with the whole URL pins the last root, so a leaked signing key gains nothing. A device adopts a chain that its own root has signed. |

**Still open** for a relay that 0.4.0 has created. Its devices with the whole URL identify it by its first root key, so a chain with another first key would be refused by them.
A device with the short URL must be linked again with the whole one. [50.1](bug-50.1-short-url-of-rotated-relay.md) has the options, and an attempt.

**Cost.** A new relay's URL is 128 characters longer. A gateway's report has one more field, in version 4 of the links.

**Tests.** `regressions/tests/test_root_rotation.py`, in which `test_device_with_a_url_without_root_keys_follows_a_relay_of_0_4_0` is expected to fail.
