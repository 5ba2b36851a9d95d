# 13.6 Cells stayed on the relay for good after a roster change or a forwarded share

**Found by** a model that tested the device protocol.

**Symptom.** 21,540 cells of repair answers remained after their requester's removal. Two holders never released a dormant member's copies.

**Cause.** A new epoch cleared the answers with their release keys. A new device that fetched from the only other holder got that holder's share, and a custodian took the first
answer to its request for shares as final. A new device that took over also released only in the epochs that it knew.

**Fix.** The keys of an answer outlive its epoch until the requester has drained that mailbox, and it is released after `R` or at a removal (`transfers/unread.rs`). An author uploads
to a new member the blobs that are still in another mailbox, with shares of its own. A custodian asks the other holders after an answer with an equal share. One that joined while the owner was dormant takes over last. 20.92 remains.

**Cost.** Two singletons. An author uploads some history that the new device would have fetched.

**Test.** `blockages.rs` in the simulator's tests, and `test_removal_releases_a_repair_answer_of_an_earlier_epoch` on real processes.

The tester's script, `forwarded_share_leaves_copies_on_relay.py`, has a `leave` that the fix of 2.2 rejects. `test_holders_of_a_forwarded_share_release_the_copies` replaces it, with one more sync
of the holder, and fails on 0.2.0.
