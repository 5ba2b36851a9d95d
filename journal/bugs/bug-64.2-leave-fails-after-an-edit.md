# 64.2 `leave` fails after one edit, although a member is online

**Found by** a model that tested the fix of 54.4 on real processes. That fix has caused it, and its test accepted the rejection.

**Symptom.** The status shows no exclusive blob, and `leave` is rejected for one.

**Cause.** The leave signs the deletion of the replaced blobs, and is checked before a member can acknowledge it.

**Fix.** The client signs that deletion before it requests the leave, and waits up to 16 s until nothing is exclusive. The check itself is unchanged.

**Cost.** Such a leave takes 4 to 8 s longer, the delay of an acknowledgment. That delay grows by 6 s for each member after the fifth, so in a group of more than 6 the first call can still be rejected. With all other members offline, the first call is rejected after 16 s, and each later one until a member has synced. A direct caller of `Device::leave_group` gets no wait.

**Test.** `test_leave_signs_the_batched_replacements` now requires that the leave succeeds.
