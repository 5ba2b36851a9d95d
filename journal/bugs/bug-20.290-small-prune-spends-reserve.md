# 20.290 A small `prune` on a full disk leaves no reserve for the next

**Found by** a model that tested the changes to devices.

**Symptom.** After a `prune` of one blob, another program took the free space. Each later `prune` failed with "device storage is full".

**Cause.** A gap in the fix of 12.6. The reserve was created again only with twice its size free.

**Fix.** A `prune` that has released the reserve takes back all but 256 KiB of the free space, up to the reserve's size (`storage/reserve.rs`).

**Cost.** None. A program that takes the space during the call still gets it, as it does after a call that is cancelled or killed.

**Test.** `test_small_prune_on_a_full_disk_keeps_the_reserve`.
