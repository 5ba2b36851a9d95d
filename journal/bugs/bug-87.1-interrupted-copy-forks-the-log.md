# 87.1 After relay data loss, a copy that has not joined yet forks the log

**Found by** a model that tested restores under relay data loss on real processes.

**Symptom.** A backup reports `restored`, and stops before its `Continue` entry. The relay loses its data, and the backup connects first. All devices report `forked`, although no app has changed the roster.

**Cause.** Such a copy has no mailbox that would show the loss, and took the empty slot for the end of the log. [20.73](bug-20.73-removed-backup-is-synced-alone.md) covers only a copy that has kept its ID.

**Fix.** Before each claim, the copy reads the entry that began its epoch, and inspects the members' mailboxes (`roster/membership.rs`). If the relay has neither that entry nor a token, it is `waiting` until a member has repeated the next entry, or has a token in this epoch. As in [68.1](bug-68.1-repeated-seal-forks-the-log.md), a day or a roster change of the app ends that wait, and the log can then still fork. So it can if the member with that token is behind too.

**Cost.** One more round trip for each restore. After a loss, such a copy uploads nothing for up to a day.

**Test.** `interrupted_copies.rs` in the simulator's tests.
