# 31.7 A new phone is not `synced` beside a dormant member if pruned history has no later blob

**Found by** a model that played a family's 18 months on real processes.

**Symptom.** The phone was `waiting` until the laptop woke, `recv` exited with 1, and an unforced `remove` was rejected.

**Cause.** By design, only history that blocked later blobs was deferred.

**Fix.** A new device also defers such history, once it is all that the device waits for. An unforced removal waits for that deferral, instead of being rejected in the 6 s before it.

**Cost.** That history arrives as `Backfill` entries if its holder wakes later.

**Test.** `test_new_device_is_synced_without_pruned_history_that_blocks_no_blob`, and `dormant_members.rs` in the simulator's tests.
