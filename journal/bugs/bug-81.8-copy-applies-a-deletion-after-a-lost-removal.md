# 81.8 A copy applies a removed device's deletion after relay data loss

**Found by** a model that ran `deletion` seed 81058378, which failed with "removed deleter". Commit fa92c3b5 fails it too.

**Symptom.** The relay's disks are erased after a removal that only dormant members know. The removed device deletes blobs. The running members keep that deletion in quarantine, but a backup that is restored afterwards erases the blobs.

**Cause.** Erased disks give no loss notice, so a device notices them only by its missing token. The backup finds the token that its original has written since, which an intact relay would show too.
It continues as a copy, and its entry takes the slot of the lost removal. A copy without the heads trusts an epoch whose entry is on the relay, so it took the deleter for a member.

**Fix.** A device without the heads applies no deletion while a member's status says that it is recovering.

**Cost.** On such a copy, deletions wait for that recovery, as they do on the other members ([31.6](bug-31.6-recovery-waits-for-dormant-members.md)).

**Limit.** That status is the copy's only evidence. By reading, a deletion still takes effect if it arrives before the status of any recovering member. No test shows that order.

**Test.** `copy_erases_nothing_while_its_peers_recover_from_a_lost_removal` in the simulator's tests.
