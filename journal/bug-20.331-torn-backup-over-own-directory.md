# 20.331 A torn backup that overwrites its own directory is `synced` with a gap

Open.

**Found by** a model that tested the changes to the device's storage.

**Symptom.** That of 20.299, if the backup is from the directory's last process and is copied over the same files.

**Cause.** The instance ID is then unchanged, so nothing is verified.

**Attempt.** None was built. Verifying after every killed process would read the whole database at most starts of a phone's app. A new instance file at each close would miss those, and needs to know which process closes last.

**Test.** `refuses_a_copy_of_two_commits_that_overwrites_its_own_directory`, an expected failure.
A torn copy from before the upgrade to 0.3.0 has no sum to verify either. That case has no test.
