# 20.143 An upgraded successor counts the wiped device as a holder

**Found by** a model that tested the clients.

**Symptom.** A device on 0.2.0 answered a handover and then upgraded. `exclusive` was 0, and an unforced `leave` of this last holder succeeded.

**Cause.** 0.2.0 does not store that a peer hands over, and the holder rule took the missing entry for a peer that does not.

**Fix.** `exclusive`, `leave` and `remove` do not count a member whose last full status was read by 0.2.0. The device polls that member.

**Cost.** One full poll per member after the upgrade. Until a holder answers, `exclusive` counts every stored blob, and an unforced `leave` fails.

**Test.** `test_upgraded_successor_does_not_count_the_wiped_device` in `regressions/tests/test_holders.py`.
