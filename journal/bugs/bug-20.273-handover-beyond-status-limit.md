# 20.273 Above 2,048 loss reports, a handover does not finish

Open.

**Found by** the model that fixed [20.123](bug-20.123-many-losses-hide-the-head.md).

**Symptom.** Two devices have the same blobs, between 2,100 losses. Neither gets `safe to wipe`.

**Cause.** Each loss report begins a branch, and a status lists at most 2,048. A member counts as the holder only of the branches in its last status.

**Attempt.** None was built. An omitted branch may be lost or pruned, so counting it could give a false `safe to wipe`. A fix needs an inventory that spans several statuses, which changes the protocol.

**Test.** `hands_over_to_member_with_more_branches_than_a_status_lists` in `import/tests.rs`, an expected failure. It spreads the losses over 42 senders, because with one sender it had not finished after 10 minutes.
