# 18.6 Mailboxes of abandoned groups, and those of 0.1.0 that nobody drains, are never released

Open.

**Found by** a model that read the project's own records.

**Symptom.** Removing a device that never upgraded leaves its cells on the relay.

**Cause**, read from the source. Only a member can release cells, and none releases those of version 1.

**Attempt.** Both parts were examined on paper.

An abandoned group has no fix within the promises. The relay cannot tell it from a group whose sender was destroyed and whose recipient wakes in 18 months, or later. That
mailbox has the only copy, so any expiry breaks delivery.

A member cannot reach another device's mailbox of version 1. The only request for one is a subscription with its owner's read key. A release there would be a new
operation on plain mailbox IDs, with which a client [chooses the shard](../decisions/budgets.md) of its tombstones, and devices would have to keep the release keys of version 1.
These mailboxes cannot grow, so they cost at most what 0.1.0 had stored.

**Test.** `test_removal_releases_the_mailbox_of_a_device_that_never_upgraded` in `regressions/tests/test_upgrade.py`, an expected failure.
