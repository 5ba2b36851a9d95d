# 13.4 An unavailable shard of a peer's mailbox or of the credit ledger blocks a device

Open.

**Found by** a model that tested recovery.

**Symptom.** Receivers whose own shard had a majority lacked a sent blob after 60 s.

**Cause**, read from the source. A process acks nothing before it has read its markers in the next member's mailbox (`reader/markers.rs`), and the wallet redeems only its oldest token (`wallet.rs`).

**Attempt.** None yet.

**Test.** `test_device_drains_while_the_shard_of_its_peer_is_unavailable` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
