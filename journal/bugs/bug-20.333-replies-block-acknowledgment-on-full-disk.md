# 20.333 A sender with a full disk could not prune if replies preceded the acknowledgment

**Found by** a model that tested the changes to the device's storage.

**Symptom.** The phone's own blobs had filled its disk. Its peer sent 100 notes, and then acknowledged them. Every `recv` failed and `prune` freed nothing.

**Cause.** The notes did not fit, and the acknowledgment followed them in the mailbox.

**Options.** A sync that uses the reserve would spend it on any backlog above 20 MiB. A check of the free space before each subscription misses a large blob, which needs its room only when it is complete.

**Fix.** After a commit has failed for lack of space, the next subscription applies only statuses and reports, and acks nothing (`status_pass.rs`). Statuses fit the margin of 21.84.

**Cost.** One more download of the mailbox for each sync that the app requests, and otherwise at most every 5 minutes.

**Limit.** Until the fix of [48.1](bug-48.1-portions-behind-a-gap.md), the pass read only the oldest undrained mailbox.

**Test.** `prunes_after_an_acknowledgment_that_follows_blobs_without_room`, and `test_sender_that_has_filled_its_disk_can_prune_after_a_reply`. The random schedules have such disks.
