# 32.3 A damaged last log frame is taken for a torn one

**Found by** a model that tried the fault model's exceptions on real processes. It is the part of [8.1](bug-8.1-damaged-last-frame-is-dropped.md) that 0.4.0 [reopened for speed](../decisions/one-sync-commits.md).

**Symptom.** A node lost power after it had confirmed a blob, and two blocks of that frame were damaged. With `recover --not-restored`, `disks_are_never_restored` or one replica, a device was `synced` without the blob,
and the node reported no fault.

**Cause.** A commit was confirmed after one fsync, and nothing tells two bad blocks of the last frame from a torn write.

**Fix.** A frame's records are durable only once a later frame is synced, as in 0.3.0. Frames keep their parity, so the format is that of 0.4.0, and a silent loss needs two blocks of the frame and the header of each later one.

| Other option | Verdict |
|---|---|
| The second fsync only with one replica or `disks_are_never_restored`, and `--not-restored` refuses after a frame with a valid header and an invalid body | It keeps the default fast. But damage to the header and one more block looks like no frame at all, so `--not-restored` would still give the wrong answer. |
| Each frame twice, in one fsync | It doubles the log's bytes, and only raises the number of blocks. |

**Cost.** A commit that no other follows at once takes two fsyncs instead of one, and 4 KiB more. Every vote waits for both. Three nodes on one virtual disk, with blobs of up to 24 KB to small groups,
one run each, side by side on a busy machine:

| Sends/s | Fsyncs per node and send, before and after | KiB written per node and send | Median confirm |
|---|---|---|---|
| 20 | 2.1, 3.8 | 47, 55 | 14, 17 ms |
| 500 | 0.26, 0.42 | 17, 20 | Limited by the generator |

**Test.** `no_damage_within_the_last_frame_silently_drops_a_durable_mutation` in `sorrel-store`, and `regressions/tests/test_log_tail.py`.
