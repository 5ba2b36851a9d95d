# 20.273 Above 2,048 loss reports, a handover does not finish

Fixed up to about 22,000 loss reports.

**Found by** the model that fixed [20.123](bug-20.123-many-losses-hide-the-head.md).

**Symptom.** Two devices have the same blobs, between 2,100 losses. Neither gets `safe to wipe`.

**Causes.** Each loss report begins a branch, and a status listed at most 2,048. A member counts as the holder only of the branches in its last status. With one sender, each check of the handover also took time cubic in the number of branches.

**Fix.** That limit is sized for branches at which all 50 members lag. A device that hands over now gets every branch, if the list is no larger than that: 22,528 branches, or 18,773 if one member lags at each. No omitted branch counts, so the holder rule is unchanged.
The check is now quadratic. With one sender, the test's 2,100 losses and the handover took 52 s on a saturated machine. They had not finished after 10 minutes.

**Cost.** During a handover, such a status can have 2.4 MB. A holder of 0.4.0 still lists 2,048 branches.

**Still open.** Larger numbers need an inventory that spans several statuses. A backup from the middle of the drain of a full default mailbox has about 16,000 gaps at most. `leave` and `prune` go by the usual 2,048, unless a handover is running.

**Tests.** `hands_over_to_member_with_more_branches_than_a_status_lists`, with 42 senders. `lists_any_number_of_branches_for_a_handover` is an expected failure.
