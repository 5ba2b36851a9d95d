# 20.228 A process with a hung connection delays each send of another process by 5 s

Open.

**Found by** a model that tested the changes to leases and the holder rule.

**Symptom.** Beside an idle `run` whose connection hangs, each `send` takes 5 s, and with `--timeout=3s` every second one fails. The blobs stay in the outbox.

**Cause.** A regression from 17.3. The idle process queues each new blob first and gets the lease, although its last lease expired without a confirmed cell.

**Attempt.** None yet.

**Test.** `test_lease_of_hung_process.py`, an expected failure that depends on which process is first.
