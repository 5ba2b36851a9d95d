# 20.117 A damaged or restored node refills a mailbox with removed cells

**Found by** a model that checked recorded histories, before devices released returned copies. Only its title survived.

**Symptom.** Evicted cells return to a dormant device's mailbox, which then refuses the group's blobs.

**Cause.** A node that is restored from a backup, or loses tombstones to damage, keeps its cells, because they may be the last copies. The other replicas' tombstones have expired, so they pull them.

**Fix.** That of 20.27: the authors release the returned copies again. It does not depend on how they returned.

**Cost.** The cells stay until the mailbox refuses a blob ([20.160](bug-20.160-removed-cells-return.md)).

**Test.** `test_mailbox_that_a_restored_node_refills_is_evicted_again` in `regressions/tests/test_conditional_offers.py`. No test refills a mailbox by damage.
