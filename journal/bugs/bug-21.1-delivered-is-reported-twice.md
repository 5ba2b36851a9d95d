# 21.1 A key that was repeated during a removal got `delivered` twice

**Found by** `promise-check`, in 2 of 317 groups with mutual removals, and diagnosed by a model.

**Symptom.** The repeated send reported `delivered`, and the ordinary event followed.

**Cause.** A blob's state came from the acknowledgments of the current members. The event comes from `delivered_seq`, which advances only once the next epoch is writable.

**Fix.** The state and the counts of `Status` come from `find_delivered_seq`, which never exceeds `delivered_seq`.

**Test.** `repeated_key_is_not_delivered_before_its_event_during_a_removal`.
