# 55.2 A deleted message stays if its repetition has overtaken the first blob

**Found by** a model that checked the argument for the remainder of 30.15.

**Symptom.** A device applies the repetition, then the first blob as its `Duplicate`, then the deletion. Even a later read gives the repetition as a `Blob`.

**Cause.** `accept_deletion` indexes a listed blob only if it is not applied.

**Fix.** Open. Indexing an applied one too is not enough: an app that deletes only a `Duplicate` would then hide the blob that it has kept.

**Test.** `test_repetition_before_first_blob.py`, an expected failure.
