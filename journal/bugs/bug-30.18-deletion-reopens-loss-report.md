# 30.18 Deleting a lost blob reopens its report

**Found by** a model that tested deletion with restores, and the simulator's rules "reopened loss" and "unlisted erasure".

**Symptom.** A `synced` device gets `Deferred` for a number that is `Lost`, and waits for a dormant member. Others got `Erased` without a `Deletion` entry.

**Cause.** The stub at the end of a lost range made its parent a new gap. Only a second `Lost` entry was suppressed, and no `Deferred` one. An attached deletion had an entry only if it was pruned and arrived after its blob.

**Fix.** The rest of the range keeps its outcome in the commit that builds the stub. A gap whose numbers are all lost gets no further entry. A deletion in a skipped range has an entry as soon as one of its blobs has.

**Test.** `test_deletion_of_a_lost_blob_does_not_reopen_its_report`, and those rules.
