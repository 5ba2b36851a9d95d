# 21.140 An overloaded run with node faults counts one blob as lost

**Fixed in the load generator's checker.** It demanded blobs that the [fault model](../../docs/fault-model.md) does not promise.

**Symptom.** On 81905620, `sorrel-sim run` loaded nine nodes under kills, erasures and slow disks, while it advanced the devices' clocks by 15 days
every 35 s and destroyed 3% of them. With seed 92001 and at most one CPU, three of seven runs reported `lost` of 2, 2 and 4.

**Evidence.** A script that shares no code with the checker listed each loss report of an owed blob in the recorded histories.

| Runs | Blob | History |
|---|---|---|
| Two with `lost: 2` | Blob 3 of device 3, in a group of four | `sent` at 11 s, and received by device 1. Devices 0 and 2 were absent. The clocks jumped at 10 and 45 s. Device 1 was destroyed at 63 s, and device 3 at 98 s. None of its blobs became `sent` in between, so the overload also kept it from a redeposit. Devices 0 and 2 reported the loss. |
| One with `lost: 4` | Two blobs of a destroyed sender, for two recipients | None of its 35 blobs was ever `sent`, and both recipients had read 30. The file ended before the final syncs, so the rest is **inferred**: uploads overlap, a later blob had arrived, and two unfinished ones were reported as lost. |

The first is the documented loss of both holders of an evicted copy. The history does not record evictions, so a pair of runs without node faults checked that:
30 groups of four lose two members at once, while the other two are absent. With clock jumps, 41 `sent` blobs are reported as lost, and without them none.

**Change.** A loss report is correct if the sender is removed, no remaining member has received the blob, and either the blob was never `sent`, or
a clock of the group has jumped and another removed member had received it. Any other loss of a `sent` blob is still a violation, and so is a missing report.
The history file now includes the final syncs.

**Wrong guesses.** That the checker counts blobs that became `sent` during a final sync: it takes a snapshot. That all three runs were unfinished uploads.
