# 73.3 A running process of 0.4.0 doubles blobs after the upgrade of its directory

**Found by** a model that tested an upgrade beside a running `device run`.

**Symptom.** The new program prunes or deletes. The old process then appends a pruned blob as a second `Blob`, or a deleted one after its `Deletion`.

**Cause.** A process checked the version only when it opened the directory. 0.4.0 cannot see packed records, so it fetched them again.

**Fix.** The upgrade leaves an invalid value where 0.4.0 stores whether its link is slow, which that release decodes after each foreign commit. Its calls then fail, and it writes nothing. A process that opens the directory still gets the message about the version. This release checks the version at each reload.

**Cost.** The old process calls the storage corrupt, although it is not. The first connection after the upgrade measures a slow link again.

**Test.** `test_running_release.py`, and `stops_once_a_later_release_has_raised_the_version`.
