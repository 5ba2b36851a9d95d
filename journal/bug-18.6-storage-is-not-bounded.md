# 18.6 Mailboxes of abandoned groups, and those of 0.1.0 that nobody drains, are never released

Open.

**Found by** a model that read the project's own records.

**Symptom.** Removing a device that never upgraded leaves its cells on the relay.

**Cause**, read from the source. Only a member can release cells, and none releases those of version 1.

**Attempt.** None yet.

**Test.** `test_removal_releases_the_mailbox_of_a_device_that_never_upgraded` in `regressions/tests/test_upgrade.py`, an expected failure.
