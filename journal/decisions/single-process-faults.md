# One process that is hung, cut off or full

The goal: beside any one such process, every group sends and receives again within 30 s, or its sender sees the refusal that `docs/node.md` prescribes.

`regressions/tests/test_process_faults.py` runs five nodes in three zones, two gateways and a notifier, each with its directory on a volume of its own. Each of 18 groups has
a sender, a receiver and a sleeping device with a wake ticket. Twelve are connected before the fault, and six connect after it. All send 20 kB at 1 s after the
fault, and again from 20 s on. The table has the seconds until the last group's blob was `sent` and received, in the slower of those rounds. One run
each, with a debug build, on 32 shared cores at a load average of 70. CI allows 180 s, so that a slow machine gets the same verdict.

| Fault | Node | Control leader | Gateway | Notifier |
|---|---|---|---|---|
| SIGSTOP | 0.2; 0.2 | 0.4; 0.4 | 26.4; **30.5** | 0.1; 0.1 |
| fsync hangs | 0.2; 0.2 | 0.3; 0.3 | has no fsync | 0.1; 0.1 |
| Cut off from the other servers | 0.3; 0.3 | 0.2; 0.2 | 6.5; 7.0 | 0.1; 0.1 |
| Cut off from the other nodes only | 0.4; 2.0 | 2.5; 2.5 | | |
| Cut off from servers and devices | | | 23.5; 27.0 | |
| Another program keeps its disk full | 0.3; 0.3, and 8 senders refused | 0.3; 0.3, and 15 refused | 0.2; 0.2 (it stores nothing) | 0.1; 0.1 |

The refusals are the documented ones: a shard has the level of its fullest live replica.

**The goal was missed for an idle receiver whose gateway hangs or loses its network** ([20.170](../bugs/bug-20.170-idle-device-stays-on-hung-gateway.md)). The receivers above had
an acknowledgment to send, which started their timeout early.

The load is light, so a hung fsync fills no buffer here. `test_hung_zone.py` and the tests of [14.2](../bugs/bug-14.2-hung-disk-keeps-subscriptions.md) cover that.

## In promise-check

| Faults | Seed | Violations |
|---|---|---|
| `nearly_fill_cluster` | 1 (six nodes) | 0 |
| `nearly_fill_cluster isolate_gateway stall_fsync` | 2 (three nodes) | 0 |
| `fill_disks`, on ext4 | 3 (three nodes) | 0 |
| `nearly_fill_cluster`, before the fix of [15.2](../bugs/bug-15.2-node-never-catches-up-above-90-percent.md) | 2 | Repair never ends |
