# 81.6 A remover reports a deletion as lost that a member has applied

Open, for an author of 0.4.0 or a modified program. It is a cost of the fix of [30.3](bug-30.3-removed-device-erases-notes.md), and has the cause of the open case of [58.1](bug-58.1-unnamed-deletion-reaches-one-member.md).

**Found by** models that ran `sized-disks` seed 83300442 and `deletion` seed 81046273, which fail with "false loss".

**Symptom.** A device uploads a deletion while another removes it by force. Some members apply it. The remover keeps the blobs, and reports the deletion's number as `Lost`. That deletion was never `sent`.

**Cause.** The author has left no marker, and the remover has neither the deletion nor its number. So the last number in its snapshot is too low, and voids the deletion when a member forwards it.
An unmodified author of 0.5.0 writes the marker first, and the remover then omits that number. In both seeds the schedule has disabled the author's marker. The oracle is right and is unchanged, so a few seeds of a large sweep fail.
The traces of `deletion` seeds 82005466 and 82017457 show the same sequence.

**Attempt.** Commit beed5190 omitted the number from a remover's snapshot. Both seeds and the script then passed.
But `test_snapshot_voids_a_deletion_that_a_member_of_release_0_4_0_forwards` failed: a stolen device erased the notes of an upgraded member. That is worse than keeping blobs, so it is undone.

**Left to try.** The number is needed only if another member may run 0.4.0, which no status shows. With a further status field, a remover could omit it if every other member has sent that field.
That would not cover a member that it has never heard from, or one of 0.4.0.

**Test.** `remover_applies_an_unmarked_deletion_that_a_member_has_applied` in the simulator's tests is an expected failure. `remover_applies_a_marked_deletion_that_a_member_has_applied` is its control.
