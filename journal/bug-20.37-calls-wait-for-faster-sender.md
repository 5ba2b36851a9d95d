# 20.37 `recv` and `remove --force` do not end while a member sends faster than the device's link

Open.

**Found by** a model that tested the fixes of groups 1, 3 and 11. It is the remainder of 11.1 and 11.3.

**Symptom.** On a link of 100 kB/s, beside a member that sent a little more, neither had ended after 180 s, and `--timeout` did not expire. At 75% of the link both ended.

**Cause**, read from the source. A sync has no cutoff for missing blobs: later small blobs overtake later large ones, so there is always a gap, and its cells count as progress. The drain has none
either: the node pushes new cells first (`push_new_cells`), and its scan includes those that arrive ahead of it.

**Attempt.** None yet.

**Test.** `test_recv_ends_once_it_has_the_blobs_that_were_due` and `test_forced_removal_ends_while_its_target_sends` in `regressions/tests/test_fast_senders.py`, expected to fail.
