# 24.300 A blob stays `sent` although every member has it

**Found by** a run with 1,000 nodes. Of 6.3 million sends, 3 in one group of 50 were not `delivered` within 110 s of an idle drain. The author's first probe would have come after over 600 s.

**A cause.** A data cell carries a due acknowledgment, and the device ended that timer when it queued the cell. A process that ended before the relay had the cell left no trace of it: the next one uploads the copy without a report.

**Fix.** The timer runs until that cell is confirmed and no later record has arrived. That replaces two special cases, for a refusal and for a restarted upload.

**Not shown** that this was the cause in that run. 3,000 simulated runs with resets, outages, reordering, minority writes and late pushes lost no acknowledgment in another way.

**Test.** `delivery::acknowledgment_survives_a_restart_before_the_copy_that_carries_it_is_stored`.
