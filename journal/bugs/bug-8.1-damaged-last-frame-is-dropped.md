# A damaged last log frame is dropped as torn

**Found by** a model that checked recorded histories on real processes.

**Symptom.** Two nodes confirm a blob. One crashes, a bit of its last log frame flips, and the other is cut off. The receiver is `synced` without the blob.

**Cause.** Recovery took an invalid last frame for a torn write. An empty frame marked a commit as complete only after 100 to 200 ms of idleness.

**Fix.** A frame's records count as durable only once a later frame is synced, which is an empty one if no records wait. So a last frame was never confirmed, and
damage to a confirmed frame is followed by a valid header and reported as corruption. A power loss on all nodes needs no peer to decide it.

| Other option | Verdict |
|---|---|
| Ask the replicas after every invalid last frame (protocol-aware recovery) | A power loss under load with one machine missing would wait for that machine. |
| Write the marker without a second fsync | A power loss can take the marker, and the damage is hidden again. |

**Cost.** A confirmation waits for two fsyncs instead of one. Under steady load the second is the next commit's, so their number stays the same. An isolated commit
writes 4 KiB more. The format is unchanged. The loss of a frame together with all later ones is a [rollback](bug-8.5-short-rollback-votes.md).

**Test.** `no_damaged_log_block_silently_drops_a_durable_mutation` in `sorrel-store`, `damaged_last_frame_hides_no_confirmed_cell` in the relay simulator, and its fault `damaged-log-tail`.

**Release 0.4.0** had [no second fsync](../decisions/one-sync-commits.md), which caused [32.3](bug-32.3-damaged-last-frame-is-taken-for-torn.md).
