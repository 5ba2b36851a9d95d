# 30.4 A removed device's refused deletion erases the archive

**Found by** a model that tested permissions.

**Symptom.** A tablet is removed while it is offline. Its user deletes the notes, and its app exports. The restore has none of them.

**Cause.** A device signs a deletion offline, and exported it at once. A restore has no roster.

**Fix.** An export passes an own deletion that is not `sent`, and notes it in the cursor. A later export adds it once it is. The blobs after it are exported at once. A removed device can still export, since it may be the only one left.

**Cost.** Until then a restore has the blobs that earlier segments have, and reports the deletion's number as lost. A segment of 0.4.0 with such a deletion stays harmful.

**Test.** `test_refused_deletion_of_a_removed_device_erases_no_archived_note`, `test_deletion_enters_the_archive_once_it_is_sent`, and the rule "unsent deletion in archive".
