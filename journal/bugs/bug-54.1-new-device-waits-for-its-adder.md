# 54.1 After an interrupted `add`, a new device shows nothing until its adder returns

**Found by** a model that tested the fix of 30.16 on real processes. That fix has caused it.

**Symptom.** The group has no deletion, and another member is online. The new device's inbox stays empty, also of later blobs.

**Cause.** The wait for the adder's deletions starts unconditionally, and only the adder's status, removal or abandonment ends it.

**Fix.** Open. The roster entry or the welcome could carry the digests of the adder's deletions. Then any member could supply those, and a group without any would not wait.

**Test.** `test_dormant_adders.py`, an expected failure.
