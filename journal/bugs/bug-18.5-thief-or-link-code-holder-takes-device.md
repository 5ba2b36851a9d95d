# 18.5 A thief who removes the others first keeps the group, and whoever sees a link code can take the new device

Open.

**Found by** a model that read the project's own records.

**Symptom.** A device joins the group that adds its code first. The threat model lists the other limits: a removed copy's keys, gaps in forward secrecy, and modified members or servers.

**Cause**, read from the source. A link code is the only credential of an addition, and a roster change needs one member.

**Options.** Each part was examined on paper, and needs a new feature.

| Part | Why no rule on the present messages fixes it | Needs |
|---|---|---|
| Link code | The new device knows nothing about its intended group, so both welcomes look alike to it. | A second code, from the adder, that the user confirms on the new device |
| Thief | A thief who removes the owner's laptop sends what an owner sends who removes a stolen laptop. A quorum or a veto period would keep a stolen device in a pair, or let it veto. | A recovery secret that is on no device |
| A removed copy's keys | A copy has every byte of its original. | New long-term keys for the original |
| Forward secrecy | A dormant device cannot confirm a new key, and must open every cell when it wakes. | A ratchet with stored keys for each skipped cell |
| Modified node | A majority of three tolerates crashes, not a replica that lies. | Byzantine quorums, with signed votes that devices check |

**Built attempt.** In "Try a slot with which a second adder stops a device from joining", the adder that gets `LinkCodeUsed` claims a slot, and the new device ignores its welcome if that slot has a value. It is reverted, after these runs on real processes:

| Order | Result |
|---|---|
| The stranger adds, the user adds, and the device syncs. | It joins no group. This is the order of the test below. |
| The stranger adds, and the device syncs, as one does that shows its code. | It joins the stranger's group, as before. |
| The user adds, the stranger adds, and the device syncs. | It joins no group, although `add` has succeeded. That is a new bug. |

The new device and the relay see the same if the user meant the group that adds it first, or the one that comes second. A wait before joining does not help, since the user's `add` can be arbitrarily late.

An independent model upheld this for the present messages only. One more stored fact, the second code of the table, tells the two groups apart, so the bug stays open.

**Test.** `test_link_code_does_not_let_another_group_take_the_device` in `regressions/tests/test_security.py`, an expected failure.
