# 13.6 Cells stay on the relay for good after a roster change or a forwarded share

Open.

**Found by** a model that tested the device protocol.

**Symptom.** 21,540 cells of repair answers remained after their requester's removal.

**Cause**, read from the source. `Transfers::enter_epoch` clears the answers with their release keys. Two holders with the same forwarded share count a release without keys as done (`custody/share_exchange.rs`).

**Attempt.** None yet.

**Test.** `test_removal_releases_a_repair_answer_of_an_earlier_epoch` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
