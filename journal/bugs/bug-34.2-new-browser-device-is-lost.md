# 34.2 A power loss or a pending erasure destroys a browser's device

**Found by** models that tested the clients and followed up their leads.

## Power loss

**Symptom.** Within about 30 s of `create` or `link`, a power loss left `storageLost`, although sends had returned.

**Cause**, inferred: the flushed files are gone, and the record in IndexedDB is not. Chromium does not sync the index that names an origin's files.

| Option | Result |
|---|---|
| Return from `create` after the kernel's writeback | Rejected on paper: every link would take 40 s. |
| Force the index's compaction with huge file names | Rejected on paper. It depends on Chromium's internals, and misses the index of the origins. |
| Keep only the first commit in IndexedDB | Rejected on paper. The identity would survive, and queued blobs would vanish without an error. |
| Mirror every commit in IndexedDB for 60 s (chosen) | A result waits for a strict transaction with the changed chunks of 64 KiB. An opening that finds a file missing restores all three. |

**Cost.** In that minute a device needs twice the space, and 300 consecutive sends took 4.3 and 5.4 s instead of 1.3 and 2.4 s, on a busy machine. If the mirror does not fit the quota, results wait for the end of the minute.

**Residual.** The 60 s cover Linux's defaults, and a page cannot observe the writeback. The first version of the mirror caused [53.5](bug-53.5-mirror-keeps-deleted-blobs.md) and [53.8](bug-53.8-power-loss-changes-a-new-browser-id.md).

**Attempt at the residual.** Only a permanent mirror is independent of the writeback. Commit 6ecebcbc kept it, and passed the test below. With 50 MiB stored, 300 sends then took 1.8 and 2.0 s instead of 0.9 and 1.1 s, `open` took 1.5 and 2.2 s instead of 0.7 and 0.8 s, and deleted blobs would stay in IndexedDB until each next opening. So it was reverted.

**Second attempt.** Commit 841800b5 kept the mirror too, and erased deleted blobs: each chunk of the database had its own key, and an opening copied only the chunks whose hashes differed. It passed the test below. On a busy machine, 300 sends took 2.9 to 3.3 s instead of 0.6 to 1.6 s, with twice the space. That cost would have been kept. But it caused a likelier loss. When a write to IndexedDB finds the disk full, Chromium 156 deletes all data of an origin that is not persistent: 8 of 8 devices were lost with their queued blobs, and 0 of 8 without the mirror. Two of three persistent ones did not open until there was space. The failed write is a page's only sign of a full disk. So it was reverted too. The first minute has the same risk, which the guide states.

| Other option | Why it fails |
|---|---|
| End the mirror once the index is known to be durable | A page sees neither a writeback nor a reboot. A restarted browser reads the same index from the page cache as from the disk. |
| Mirror only the identity and the queued blobs | Each send still writes to IndexedDB, and acknowledged blobs that the peers have pruned are lost. |

`test_queued_blob_survives_a_power_loss_before_a_late_writeback` is an expected failure.

**Test.** `test_browser_power_loss.py`. `reports lost storage` now ages its device first, since a young one recovers from the loss of its files.

## Erasure

**Symptom.** A tab opened the device while another's `Client.erase` waited, and then ended with `deviceNotFound` and lost its queued blobs.

**Cause.** The erasure waited only for the leader lock, and followers work without that.

**Fix.** Every client shares a lock that the erasure takes exclusively, so a later `open` waits for it.

**Review.** An independent model has upheld that a page cannot observe the writeback, but two failed attempts are no proof: a permanent mirror only in a persistent origin, where a full disk caused a wait and no loss, is left to try.

**Test.** `a tab that opens during a pending erasure waits for it`.
