# 21.80 Without file birth times, a restore can go unnoticed

**Found by** a model that tried failures from public bug reports.

**Symptom.** After relay data loss, a sender's directory was deleted and its backup copied back. Its peer was `synced` with none of 5 sent blobs, and no loss report.

**Cause.** The instance ID consisted of inode numbers and birth times. Rust's standard library returns no birth time on Android or with musl, and file systems reuse inode numbers at once.

**Fix.** Without a birth time, the instance file gets 64 KiB of blocks beyond its end, which a copy lacks. If the file system cannot allocate those, the ID uses the file's change time.
[Copy detection](../decisions/copy-detection.md) has the options. The stored record names the evidence, so the ID stays the same at the upgrade.

**Cost.** On such systems, 64 KiB, and one more fsync for each process that writes to a closed directory. Where only the change time is left, as on ext3 with small inodes, a `chmod` counts as a
move, and a restore within the same second as its backup is missed. A backup that 0.3.0 wrote has no such evidence. Nothing was run on Android or f2fs.

**Test.** `test_restore_with_reused_inodes_is_noticed` and `test_upgrade_and_new_attributes_are_no_restore` in `regressions/tests/test_device_file_systems.py`, and those in `instance_id.rs`.
