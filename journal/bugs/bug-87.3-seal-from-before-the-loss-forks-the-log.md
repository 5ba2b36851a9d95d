# 87.3 A member that has seen a seal just before relay data loss forks the log

**Found by** a model that erased all nodes under load, on real processes.

**Symptom.** A laptop has seen its mailbox's seal, and has yet to read the entry. All nodes are erased, and its gateway keeps running. The group reports `forked`, although no app has changed the roster since.

**Cause.** The laptop finds the slot empty, and claims an `Empty` entry. [21.42](bug-21.42-empty-entry-forks-log-after-data-loss.md) forgets only the seals of ended connections. And a device with a seal has no subscription, so it gets no loss notice, which would start the wait of [68.1](bug-68.1-repeated-seal-forks-the-log.md). The simulator ends every connection at a loss.

**Fix.** The first empty slot of an epoch makes the device forget every seal. It subscribes again, which shows a loss, and claims the slot only if it sees a seal again.

**Cost.** Two more round trips for a seal without an entry.

**Test.** `claims_no_entry_for_a_seal_that_the_relay_has_lost_during_the_connection`.
