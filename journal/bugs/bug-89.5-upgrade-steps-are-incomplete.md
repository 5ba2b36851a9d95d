# 89.5 and 89.6 The upgrade steps of 0.5.0 are incomplete

**Found by** a model that followed the changelog from each release, on real processes.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 89.5 | After an upgrade from 0.1.0, a device at 8 kbit/s and 5 s of round trip got no `sent`. | The steps omitted the edits of 0.2.0, so the gateway kept `handshake = "10s"`. | They link to those edits. |
| 89.6 | `verify` passed for a root rotation that 0.4.0 had started, and the notifier kept its leaked keys. | 0.4.0 signs those keys again, so [the rule that replaces them](bug-43.3-notifier-keys-are-not-rotated.md) takes them for new ones. | A step asks for another rotation. |

**Test.** None, since only the changelog has changed.
