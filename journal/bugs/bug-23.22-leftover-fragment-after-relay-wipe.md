# 23.22 A device keeps the start of a blob that its restored sender has never had

**Found by** `relay-wipe` seed 96015501, 1 of 16,000.

**Symptom.** A device uploads the first cell of a blob and is destroyed. Its backup keeps the ID, because no token reveals the restore. The recipient stores that fragment for good.
The blob was never `sent`, and no app had it or could delete it.

**Cause.** A device asked a sender for its last signed record only about fragments without a header. A header counted as proof that the rest would follow.

| Option | Result |
|---|---|
| Ask once another record has that number. | Not built. It misses a backup that sends nothing more. |
| Ask at every drain. | Not built. Each large blob in mid-upload would cost a status and make its recipient `waiting`. |
| Ask after a day. | Chosen. It also replaces the special case for a header within a loss report. |

**Test.** `fragments::deletes_the_start_of_a_blob_that_its_restored_sender_has_never_had`.
