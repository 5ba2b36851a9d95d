# 18.5 A thief who removes the others first keeps the group, and whoever sees a link code can take the new device

Open.

**Found by** a model that read the project's own records.

**Symptom.** A device joins the group that adds its code first. The threat model lists the other limits: a removed copy's keys, gaps in forward secrecy, and modified members or servers.

**Cause**, read from the source. A link code is the only credential of an addition, and a roster change needs one member.

**Attempt.** None yet.

**Test.** `test_link_code_does_not_let_another_group_take_the_device` in `regressions/tests/test_security.py`, an expected failure.
