# 20.128 The second of two copied devices cannot remove its own ID after relay data loss

Open.

**Found by** a model that tested the changes to devices.

**Symptom.** Two directories were moved to another file system, and the relay lost most disks. Each named its own ID as silent. After the first had removed that ID, the same command
on the second failed with "a device cannot remove itself". It succeeded after further syncs.

**Cause.** Not diagnosed. `replace_awaited_original` acts only while the ID is silent, which the command's own sync may change.

**Attempt.** None yet.

**Test.** `test_each_moved_device_removes_its_own_id_after_data_loss`, an expected failure that depends on how far each short sync gets.
