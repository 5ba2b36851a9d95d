# 83.1 Evicted blobs above the free space never arrive, and fill the disk

**Found by** the new progress check of the `sized-disks` profile (seed 83100175), which a model wrote.

**Symptom.** On real processes, a laptop with 40 MiB free got 0 of 60 evicted blobs of 1 MiB, in any number of syncs. Nothing is lost.

**Cause.** Only the cells of a backlog were divided into [portions](../decisions/backlog-portions.md). A repair answer arrives after the drain, and a range of up to 256 records arrives from its end. A device that falls behind also gets its cells in the relay's random order. So it stored and acked orphans and fragments until it was full.

**Fix.** While it has orphans or over two partial messages, a device with little space treats the cells of transfers like a backlog. Their quarter of the free space counts until a drain finds neither.
A pass that begins this way has seen only a few cells, so it stores no order and reports no loss, and a whole pass follows at once. The first version kept that order, and stalled in 2 of 600 seeds.

**Cost.** Such a commit reads the free space. The first message of an answer is stored in any case, so a device needs about three times its largest message, and at least 1 MiB.

**Test.** `receives_evicted_blobs_that_exceed_the_free_space`, and `takes_a_repair_answer_in_portions_that_arrives_in_random_order`. The case above then got all 60 blobs. It takes three minutes, and is not in CI.
