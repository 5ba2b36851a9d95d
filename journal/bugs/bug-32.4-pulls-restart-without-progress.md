# 32.4 Pulls time out in a queue, and restart without progress

**Found by** a model that slowed the threads of 0.4.0 down, to reproduce [23.300](bug-23.300-repair-sustains-an-overload.md) on one machine.

**Symptom.** Nine nodes with 1.3% of a CPU each, and one zone paused for 25 s. Two minutes after the last send, 3 to 30 of 192 replicas had caught up. In 10 s, 294 pulls timed out and 4 completed.

**Cause.** Nothing limited the steps that a node was asked for. Once its queue held over 3 s of work, every pull failed and started again, while its old steps were still executed. Each failed pull also
destroyed a page of the missed IDs. The first fix of 23.300 removed most of the work, and so passed this scenario, but kept the repetition, the unbounded queue and the destruction.

**Fix.** [Checks replace the timeouts, and each peer has a window](../decisions/request-checks.md). A node keeps its last two missed pages. Drops, losses and failed pulls are counted, and the queues are metrics.

With a pause of 75 s and threads half as fast, all replicas had caught up 39 s after the last send, and had listed 265,000 entries. With only the first fix it was 53 s and 4.9 million (one run each, on a busy machine).

**Cost.** Two new messages between nodes, used only while a request is late.

**Test.** `repair_on_slow_threads_repeats_no_step` and `failed_pull_destroys_no_missed_change` in `sorrel-relay`, the simulator's fault `slow-cpu`, and `benchmarks/slow-threads repair`.
