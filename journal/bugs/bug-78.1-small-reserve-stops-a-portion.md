# 78.1 The reserve of a small database stops a backlog

**Found by** a model that tested the fix of [72.1](bug-72.1-small-database-has-no-reserve.md).

**Symptom.** With 12 MiB free, no blob of a backlog of 5 MB ever arrived.

**Cause.** That fix. The reserve took half of the space that the portion was sized for.

**Fix.** A small reserve is created only with 64 MiB free, where no backlog needs portions.

**Test.** `test_reserve_of_a_small_database_takes_no_space_from_a_portion`.
