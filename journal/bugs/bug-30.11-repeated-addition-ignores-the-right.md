# 30.11 A repeated `add --no-roster-changes` succeeds, and the device has every right

**Found by** a model that tested permissions, on real processes.

**Symptom.** After an `add` without the option, the same command with it succeeded. The device then deleted another's note, and removed its adder.

**Cause.** The addition of a member counted as redundant, whatever its right.

**Fix.** It is redundant only with the member's right, and otherwise rejected with `RightMismatch`. That check follows a fresh drain, so it also covers a pending addition and one by another member.

**Cost.** One more variant in the stored rejections.

**Test.** `test_repeated_additions.py`, and `removed_deleters::rejects_the_addition_of_a_member_with_the_other_right`.
