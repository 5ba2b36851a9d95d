# 18.3 With a node's credentials, or a gateway's timing, an operator can tell which mailboxes or addresses share a group

Open.

**Found by** a model that read the project's own records.

**Symptom.** A node's log pairs 67 to 71% of the mailboxes, a fresh store 29%, and a gateway's timing 24 to 37% of the addresses.

**Cause**, read from the source. A device uploads all copies of a blob together, and they have equal sizes.

**Attempt.** None yet.

**Test.** `node_credentials_pair_at_most_5_percent_of_the_mailboxes` in `sorrel-audit/tests/audit.rs`, an expected failure.
