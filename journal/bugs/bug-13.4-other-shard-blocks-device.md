# 13.4 An unavailable shard of a peer's mailbox or of the credit ledger blocked a device

**Found by** a model that tested recovery.

**Symptom.** Receivers whose own shard had a majority lacked a sent blob after 60 s. Senders with three other tokens uploaded nothing.

**Cause.** A process acked nothing before it had read its markers in the next member's mailbox, and the relay stops pushing without acks. The wallet redeemed only its oldest token.

**Fix.** A process acks once the read of its markers has failed. A token whose shard is unavailable goes last, and the wallet asks for more once each has failed. 20.93 remains.

**Cost.** A backup that starts during such an outage can ack, so that its running original takes a new ID too. An outage of the ledger makes a sender fetch up to 19 tokens, which it keeps.

**Test.** `test_device_drains_while_the_shard_of_its_peer_is_unavailable` on real processes, and `redeems_the_next_token_and_asks_for_more_while_the_ledger_is_unavailable`.
