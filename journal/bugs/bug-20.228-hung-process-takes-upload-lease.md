# 20.228 A process with a hung connection delays each send of another process by 5 s

**Found by** a model that tested the changes to leases and the holder rule.

**Symptom.** Beside an idle `run` whose connection hangs, each `send` takes 5 s, and with `--timeout=3s` every second one fails. The blobs stay in the outbox.

**Cause.** A regression from 17.3. The idle process queues each new blob first and gets the lease, although its last lease expired without a confirmed cell.

**Fix.** A process whose own blobs wait for the upload shortens another one's lease to 1 s, until it has seen a renewal (`outbox/leases.rs`).

**Cost.** Such a send still waits for 1 s, until the other process has given up its connection. On a link that confirms no cell within 1 s, both may upload that backlog. A first version applied to every process that had ever sent a blob, so an idle one doubled the uploads on slow links.

**Test.** `delivery::uploads_beside_a_process_with_a_hung_connection` in the simulator. The finder's script, which depends on a race, held in 6 of 6 runs.
