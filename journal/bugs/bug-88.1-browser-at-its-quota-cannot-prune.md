# 88.1 A browser that has filled its quota never prunes again

**Found by** a model that tested the browser's reserve. 0.4.0 has it too.

**Symptom.** Blobs arrived until `storageFull`. Then each `prune` and sync failed, at all five quotas.

**Cause.** A browser states no free space, so its log grew to 32 MiB. Its checkpoint exceeded the reserve, also because Chromium grants a file's quota in powers of two.

**Fix.** A commit first extends the database file, or fails. A large one leaves 256 KiB for statuses. For a full disk, on which that allocates nothing, the log is emptied at half the reserve's size, or at 2 MiB.

**Cost.** More checkpoints. A database that cannot get its next step of quota refuses commits that its log would still have held for a while.

**Test.** `prunes after received blobs have filled its quota`.
