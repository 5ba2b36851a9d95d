# 33.6 After relay data loss, a leave is undone, and a founder's backup is a group of one

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The relay loses a leave that no member has read, and a member changes the roster. The leaver says that it is removed, while the members list it and wait for it. And a founder's backup from before its first sync gets `sent`, although no member gets the blob.

**Cause.** The leaver stops when it finds another entry in its slot. The backup has no token that it could miss.

**Fix of the leave.** At each sync, the leaver compares its slot with its entry. It follows another entry in memory to the end of the log, finishes that epoch, and claims the next slot with a `Leave`. It stays removed for its app throughout.
A rollback of its stored roster would have made it a member again in between, which accepts sends. A leaver that never syncs again is a destroyed member, which the others name.

**Cost.** One epoch. Each later sync of that device reads those slots again.
After a second relay data loss, the leaver forks the log if it syncs before the members: it replays its stored, first `Leave` into the slot of their entry, since it stores nothing of their branch. They report `forked`, as the fault model permits. A model has shown this on real processes, in 3 of 3 runs. If a member syncs first, the group recovers.

**Fix of the backup.** It awaits its original if the relay has a loss notice for the shard of its mailbox. So a founder that was only moved before its first sync, in a shard that has ever lost data, needs one forced removal of its own ID.
A cluster whose disks were all erased formed again without a notice. The backup then saw the same as a moved directory on a new relay, which must not wait ([20.151](bug-20.151-moved-founder-reports-a-loss.md)). No device can decide that case, since it and the relay have the same bytes in these executions:

1. A directory is created, and copied or moved. It syncs for the first time, with a new relay.
2. It is created and copied. The original adds a member, both sleep, and all of the relay's disks are erased. The copy syncs for the first time.

Nothing that the device stores before the copy differs, and nothing later reaches the copy. A wait for the original never ends in the first. For a snapshot that keeps its files' identity, the first execution is every new group. So the default is `LostHistory` and `sent`, and the members get the blob once one of them has repeated the log and the copy has synced again.

An independent model upheld this for snapshots, and refuted it for a detected copy, whose wait a forced removal of its own ID would end. That wait was the behavior before 20.151, and stopped each moved directory on a healthy relay.

**Fix on the relay.** The relay can decide it. A group that starts from the initial map records a loss in every shard, if a node's state directory says that it has served, or the operator has run `recover`. So does `form`, if the operator's directory has seen the cluster formed, which deletes its marker `unformed`. The cost is that of a loss notice, in every shard and for good.

**What remains.** All machines are replaced, and `form --no-other-nodes` runs in a copy of the operator's directory from before the first `form`. The nodes, that directory and the device then have the bytes of a new cluster's first `form` from a copy, which is the documented way under Kubernetes. Both remedies would act on that case too:

| Remedy | Effect on a new cluster |
|---|---|
| Each `form --no-other-nodes` records a loss. | Every new device takes its first epoch for doubted, which discards more deletions of removed devices ([49.1](bug-49.1-headless-remover.md)). |
| A detected copy of a founder gets no `sent` until it has added a device. | [20.151](bug-20.151-moved-founder-reports-a-loss.md) returns. |

**Review.** An independent model has upheld the remainder for a snapshot, and not for a detected copy: `form --no-other-nodes` could record a notice that only a founder's copy without a token heeds, which avoids the first remedy's cost, confines the second's to clusters formed that way, and is left to try.

**Test.** `test_completed_leave_is_not_undone`, and `sync_of_the_departed_device_repeats_a_leave_whose_slot_a_member_has_taken` and `backup_from_before_a_founders_first_sync_awaits_its_original_after_a_loss_notice` in the simulator's tests. `test_sent_blob_of_a_founder_backup_reaches_the_members` erases the disks or the machines, and is an expected failure if the operator's directory returns too. `first_backup_of_a_founder_reports_a_loss_and_delivers_its_blob_once_a_member_has_synced` asserts the default. The oracle no longer accepts an undone leave.
