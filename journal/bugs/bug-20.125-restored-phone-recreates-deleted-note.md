# 20.125 A deleted note returns when both directories of a phone are restored

**Found by** a model that tested the changes to devices.

**Symptom.** The backup had an unsynced note, which its original sent and a peer deleted. After the restore it was back on every device.

**Cause.** A regression from 20.148, which also held back a restored device's new files. By the next run the stored device ID had changed, so the file no longer repeated its original's change.

**Fix.** The initial sync begins only if the directory is new, or comes from another device. [20.292](bug-20.292-restored-device-reverts-notes.md) has replaced that.

**Cost.** None.

**Test.** `missing_changes::recreates_no_deleted_note_after_restore_of_both_directories`.
