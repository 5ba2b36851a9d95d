# 94.1 After relay data loss, a group stalls if a clone connects before its original

Open. No fix was attempted. Release 0.4.0 has it too.

**Found by** a model that recorded a load on real processes.

**Symptom.** All nodes are erased, and a closed laptop is copied. The phone and the clone connect, and the laptop 5 s later. The laptop takes a new ID and waits for the heads, while the others wait for the old ID. Nothing is lost.
That happened in 3 of 3 runs, and not if the original connects first, without the loss, or without the clone.

**Cause,** by reading. `handle_won_slot` gives `Evidence::LastEpoch` only to the winner. The clone does not count an entry that its own ID has signed after the loss, and no member can give a complete answer while all wait for the clone.

**Workaround.** The clone removes its own ID by force. All three were then `synced`.

**Test.** `test_group_recovers_once_the_original_of_a_clone_connects` in `regressions/tests/test_clone_after_data_loss.py` is an expected failure.
