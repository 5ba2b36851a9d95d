# 13.1 After a prune, a new device got none of that sender's blobs while any member was dormant

**Found by** a model that tested the device protocol.

**Symptom.** It had 0 of 10 blobs that were sent after it joined.

**Cause.** Records after a gap stay orphans, and a gap was reported only once every member had answered, even one from before the device joined.

**Fix.** `repair/skips.rs` reports such a gap once the author of the waiting records lacks it, and no holder has sent records for 6 s. That a member has
pruned it proves that it precedes the device. The request stays with every member that may hold it, and the blobs follow as recovered.

A member can now lack an acknowledged blob that another holds, in a group without copies. The holder rule covers that in three ways. During a member's initial
sync only its own full statuses prove receipt, because an aggregate can overtake its loss report. A skip counts as a copy for devices that join later. An unforced
`remove` counts a member that has never reported as a holder of skipped blobs.

**Cost.** Such history can arrive after later blobs. One more full status per peer at the end of an initial sync, one singleton and one stored timer. A device that joined before the
skip's statuses had reached a member could still prune skipped blobs, until the rule for copies came to [hold in every group](../decisions/stated-holdings.md).

**Test.** `skips.rs` in the simulator's tests, and `test_new_device_gets_later_blobs_while_a_member_sleeps`. The oracle accepts a skip only for a blob whose upload
preceded the device, and requires its recovery.
