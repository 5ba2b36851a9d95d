# 20.122 Pruned history blocks a new device's blobs once their sender has left

**Found by** a model that tested recorded histories.

**Symptom.** A tablet had the five blobs that were sent to it on its disk, and waited for a dormant laptop instead of delivering them.

**Cause.** What an author has pruned proves that a gap precedes the new device. That value was ignored for a former member, and deleted at its removal.

**Fix.** A device keeps it for the author's own stream.

**Cost.** A removed, modified author can make a device in its initial sync report that author's blobs as lost early. They are recovered from a holder.

**Test.** `skips::delivers_later_blobs_of_an_author_that_has_left`.
