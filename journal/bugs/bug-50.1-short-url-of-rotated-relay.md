# 50.1 On a rotated relay, a URL without root keys strands its device

Open.

**Found by** a model that tested the fixes of group 35.

**Symptom.** A device was created from the current URL, cut after its token. It sends, but members refuse its link code, and it refuses the next rotation's URL.

**Cause.** It takes the verifying key for the relay's root and identity. [Only the first one](bug-35.3-root-rotation-cannot-finish.md) is in the chain.

| Option | Why not |
|---|---|
| Put each new verifying key into the chain | Its thief could then sign a root for every device that still has an earlier URL, and keep those for good. The identities would still differ. |
| Refuse every URL without a checksum, unless it is stored (built: the commit "Try refusing a relay URL that ends after its token", reverted) | No new device is stranded, and stored data opens. But releases 0.1.0 to 0.3.0 print no other URL, so every app with one of theirs could create or link no device. It also refuses the short URL of a new relay, which works, and helps no existing device of 35.3. |
| A further part of the URL, in which each old verifying key signs the next root | Devices of 0.4.0 refuse such a URL, so they could not follow the rotation. |
| The gateway states that the relay has a chain, and the device refuses its URL | It needs a new version of the devices' protocol. This is the fix to make then. |

**Workaround.** Give devices the whole URL, and link such a device again.

**Test.** `test_device_with_a_url_without_root_keys_works_on_a_rotated_relay` in `regressions/tests/test_root_rotation.py` is expected to fail.
