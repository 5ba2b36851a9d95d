# 76.4 Deletion markers link mailboxes

**Found by** a model that read the fix of [49.1](bug-49.1-headless-remover.md). No release has it.

**Symptom.** A node sees equal bytes in a sender's mailbox of deletion markers and in an upload to its peer, and in those mailboxes of an original and its copy.

**Cause.** The session passed the markers of each answer to the reader, whose next marker replaced them. A marker derived only from its deletion.

**Fix.** The session keeps only the markers of an epoch's mailboxes, and a marker also derives from its mailbox's owner.

**Test.** None. The change was checked by reading.
