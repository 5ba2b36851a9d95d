# 20.128 The second of two copied devices cannot remove its own ID after relay data loss

**Found by** a model that tested the changes to devices.

**Symptom.** Two directories were moved to another file system, and the relay lost most disks. Each named its own ID as silent. After the first had removed that ID, the same command
on the second failed with "a device cannot remove itself". It succeeded after further syncs.

**Cause.** `replace_awaited_original` acted only while the ID was listed as silent. After the first removal had begun an epoch, that list had only the members that had not answered in it.

**Fix.** It acts whenever the device awaits its original.

**Cost.** The command is accepted before the other members have answered. Like any forced removal during a recovery, it can fork the log.

**Test.** `wipes::backup_removes_its_original_after_another_backup_has_begun_an_epoch`, and `test_each_moved_device_removes_its_own_id_after_data_loss`.
