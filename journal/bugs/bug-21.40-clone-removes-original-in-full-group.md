# 21.40 In a group of 50, a clone removes its original

**Found by** a model that tried the failures of other projects' bug reports.

**Symptom.** The first sync of a clone removed its original, which was in use. A blob in the original's outbox never arrived, and its next `send` failed.

**Cause.** A `Continue` entry replaces its author in a full group, and a copy claimed it unasked. That removal passed none of the checks of `remove`. The simulator's oracle exempted it.

**Options.** A copy cannot tell a destroyed original from an offline one.

| Option | Result |
|---|---|
| Let copies exceed 50 members | Rejected on paper. A welcome and the largest status are sized for 50, and the next limit has the same problem. |
| Make that entry invalid | Rejected on paper. Dormant devices have yet to read such entries, and all members must agree on each. A real restore would also need another member. |
| The copy waits, and the user decides (chosen) | The entry keeps its meaning. |

**Fix.** The copy is `waiting`, and names its original. It claims the entry once the app has removed that ID by force, or another member has made room (`membership.rs`). Other changes fail with `CopyInFullGroup`.

**A regression of the first fix (21.221).** A restricted copy got `NotPermitted`, although its entry needs no right, and a member that removed the original removed the copy with it. It may now force that removal.
If room appears before its claim, it joins beside its original, and the removal is rejected.

**Cost.** A restore in a full group takes one more command. A waiting copy reads one slot per minute while it is connected.

**Test.** `refuses_the_fifty_first_device_and_lets_a_copy_replace_its_original_only_by_force`, the test after it, and `restricted_copy_replaces_its_original_only_while_the_group_is_full`, in `sorrel-simulator/tests/simulation/epochs.rs`. The oracle now requires a request for every removal.
