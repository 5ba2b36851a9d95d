# 83.1 Evicted blobs above the free space never arrive, and fill the disk

**Found by** the new progress check of the `sized-disks` profile (seed 83100175), which a model wrote.

**Symptom.** On real processes, a laptop with 40 MiB free got 0 of 60 evicted blobs of 1 MiB, in any number of syncs. Nothing is lost.

**Cause.** Only the cells of a backlog were divided into [portions](../decisions/backlog-portions.md). A repair answer arrives after the drain, and a range of up to 256 records arrives from its end. So the device stored and acked orphans until it was full.

**Fix.** While it has orphans, a device with little space treats the cells of transfers like a backlog. Their quarter of the free space counts until a drain finds no orphan.

**Cost.** Such a commit reads the free space. The first message of an answer is stored in any case, so a device needs about three times its largest message, and at least 1 MiB.

**Test.** `receives_evicted_blobs_that_exceed_the_free_space`. The case above then got all 60 blobs. It takes three minutes, and is not in CI.
