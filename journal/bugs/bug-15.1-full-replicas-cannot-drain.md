# 15.1 After a rolling restart above 90%, a full relay cannot deliver a mailbox

**Found by** a model that tested recovery.

**Symptom.** 12 of 12 sent notes were undelivered after 90 s.

**Cause.** Repair stops at 90%, and a majority read must store what it pulls (`sync/pulls.rs`).

**Fix.** Each update has a `SpaceClass`. Appends are refused first, then repair, then reserved writes, which a full disk used to refuse like any append. The first batch that
a subscription pulls may also use a quarter of the reserve file (15.3), because its subscriber is about to ack it. The tombstones of an answer are stored even if its cells are not.

**Cost.** Repair and reserved writes take up to three eighths of the store's margin of 64 MiB.

**Test.** `test_full_relay_delivers_after_a_rolling_restart` in `regressions/`, and `space::each_space_class_*` in `sorrel-store`.
