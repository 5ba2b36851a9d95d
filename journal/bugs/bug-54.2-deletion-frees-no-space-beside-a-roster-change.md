# 54.2 A member's deletion does not free a full device beside a roster change

**Found by** a model that tested the fix of 31.4 on real processes.

**Symptom.** Retained blobs fill a phone. The laptop adds a device and then deletes them, or deletes them and then leaves. Every `recv` of the phone fails.

**Cause.** By reading: a pass reads only the oldest undrained mailbox, and a former member's deletion leaves the quarantine only after a drain, which needs the space.

**Fix.** Open. A pass that drops records would have to read the statuses and deletions of all mailboxes, and check former senders at its end.

**Test.** `test_full_devices_after_roster_changes.py`, an expected failure.
