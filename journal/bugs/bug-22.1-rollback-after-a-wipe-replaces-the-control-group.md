# 22.1 A rollback soon after a wipe replaces the control group

**Symptom.** On 257fc8b9, at a load average of about 270, `rolled_back_leader_and_follower_rejoin_under_new_identities` once found a new
`GroupId` after it had wiped one node of three, waited for a settled status, and rolled back another. No cell was lost.

**Cause.** The status called the control group complete as soon as the *leader* had stored the final membership. The other two voters
could still have the joint one, which also needs a majority of the former voters. With the wiped member gone and the leader then rolled back,
that majority did not exist, so the initiator rightly started a new group. An operator who waited for `healthy` had the same short window.

**Evidence.** With a delay of 1 s before the leader sends a final membership, the test failed in this way in 3 of 3 runs, and with the fix in 0 of 3.

**Fix.** The group is complete only once every voter has stored the leader's membership.

**Wrong guesses.** That the wiped node was not yet a voter: it was one, of the joint membership. 176b2eb9 has no part in it.

**Test.** `control_group_is_incomplete_while_a_voter_has_the_joint_membership`.
