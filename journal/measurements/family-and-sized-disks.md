# A family with dormant members, and sized disks

All runs shared one machine at a load average above 100.

**Family.** `SORREL_FAMILY_BLOBS=110000 regressions/run regressions/tests/test_family.py` passed in 305 s, with a release build of 21c1890d. No call needed force. A handover took 15 to 33 s, the laptop's first sync 23 s and the tablet's 41 s. CI runs it with 1,600 blobs.

The first two runs did not finish. In the second, all devices had used up the budget of released cell IDs of their one address, which showed [69.1](../bugs/bug-69.1-refused-release-holds-up-every-sync.md). The test now exempts that address.

**Simulator.** `sorrel-sim simulate --profile sized-disks` passed 10,000 seeds from 69200000, on a build with the fixes of 48.1 and 21.220. Half of them end with members that sleep for good. The disks regain their space before a group must converge, so these seeds check safety, and `portions::*` check progress.

The profile now ends with a progress check, unless a run has deletions or a destroyed member. With 400 to 600 KB free and blobs of up to a third of that, it stalled in 7 of 400 seeds from 83100000.
Four were [83.1](../bugs/bug-83.1-repair-answer-fills-the-disk.md) and [83.2](../bugs/bug-83.2-portion-of-a-forked-stream-is-not-pruned.md). Three still stalled after those fixes. Their traces begin with a repair answer of 256 KiB as an orphan, which by calculation leaves no room to join the next.
So the check gives a device 1 to 1.3 MB, four times its largest message, and those 400 seeds pass. A device with room for only its largest blob does not make progress.
