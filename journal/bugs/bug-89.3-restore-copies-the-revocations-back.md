# 89.3 After a restore, a later deployment erases the notifier's revocations

**Found by** a model that followed the operations guide, with each process running from a copy of its directory.

**Symptom.** The notifier's count of revocations fell from 1 to 0, so a removed member's ticket was valid again.

**Cause.** The guide had the operator copy the notifier's whole directory back, and every later deployment installed that `revocations` again. It is the notifier's form of [74.1](bug-74.1-restored-position-file-declares-data-loss.md).

**Fix.** Only in the procedure: the guide excludes that file. `refresh` does not delete it as it does a position file, because it cannot tell a copy from the file of a stopped notifier that runs from this directory.

**Test.** None. An operator who copies the file anyway still gets this.
