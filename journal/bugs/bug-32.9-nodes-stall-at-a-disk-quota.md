# 32.9 At a disk quota, nodes neither refuse a send nor finish a sync

**Found by** a model that tested the relay on btrfs.

**Symptom.** Another program used up the quota of each node's subvolume. The nodes reported gigabytes of free space, and no send or sync ended.

**Cause.** The free space of a volume does not show such a quota, so the store admitted appends that its log could not commit. And btrfs refuses to truncate a file at its quota, so the reserve freed nothing.

**Fix** (`tiered/reserve_file/quota.rs`). After an `EDQUOT` the store counts no free space, until the reserve can be allocated twice. If a truncation fails with it, the reserve is removed and allocated again, one step smaller.
Reading the quota would need an interface for each file system, and privileges on btrfs.

**Cost.** None without a quota. At one, each measurement of the disk tries an allocation. A node learns of the quota only from a failed write, which is too late if its own cells have used it up ([52.2](bug-52.2-own-cells-use-up-a-quota.md)).
While the reserve is replaced, all of it is free to a program that keeps writing ([20.232](bug-20.232-failed-flush-releases-reserve.md)).

**Test.** `regressions/tests/test_disk_quota.py`. No test has a user quota of ext4 or XFS.
