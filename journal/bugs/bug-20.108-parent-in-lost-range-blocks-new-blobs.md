# 20.108 A restored device's blobs waited for a parent that was reported as lost

**Found by** a model that tested the clients.

**Symptom.** A backup sent a blob before it connected. A synced member got neither that one nor later ones while a third member was dormant.

**Cause.** Only the last record of a lost range is known. The blob's parent was inside it, so it was a new gap, which every member had to answer.

**Fix.** Such a gap is skipped like the history of 13.1, also after the initial sync, because a report already names its numbers.

**Cost.** Those blobs arrive after 6 s.

**Test.** `test_member_gets_blobs_of_backup_that_sends_before_it_connects` on real processes.
