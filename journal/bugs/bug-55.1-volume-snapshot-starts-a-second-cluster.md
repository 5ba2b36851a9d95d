# 55.1 `form` or `recover` from a volume snapshot starts a second cluster

**Found by** a model that tested the fix of 33.1 on real processes.

**Symptom.** With a block-level snapshot from between `create` and `form`, neither command needed `--no-other-nodes`. A blob was `sent`, and its recipient `synced` without it.

**Cause.** The marker had only a ctime, which a snapshot keeps, and was valid at any age.

**Fix.** The marker also has the file's device number, and counts for one hour. A volume that returns to a snapshot in place within that hour is not noticed.

**Cost.** A first `form` more than an hour after `create` needs the flag.

**Test.** `test_operator_snapshot.py`, and `test_wait_forms_only_a_directory_that_was_just_created` for the hour.
