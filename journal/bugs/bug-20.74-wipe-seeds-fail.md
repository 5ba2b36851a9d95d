# 20.74 About 1 in 400 `relay-wipe` seeds fails

**Found by** the device simulator, once a model had removed its exemptions after a wipe and added the loss of shards.

**Symptom.** Of the seeds from 20000 and from 30000, 5,000 each, 6 and 13 failed, and so did 7500140. Most had a backup that kept its original's ID.

| Seeds | Cause | Fix |
|---|---|---|
| 20310, 22583, 30102, 30156, 30252 | A backup took its epoch for the last. | That of 20.73 |
| 32362 | The backup of a copy got `sent` because it had read back an entry that its original had claimed. | No `sent` while it awaits its original |
| 21382, 33862 | Peers took the original's acknowledgments for the backup's. They released a copy, let it skip a blob, and polled it without a pause. | It is no holder and skips nothing while it awaits its original. It then takes a new ID if a peer remembers more of it. |
| 20629, 30522 | For the same reason, no status gave the backup the public identities of former authors. | They are listed for it. |
| 32026 | A copy announced its predecessor's restore under its new ID. | A new ID clears that. |
| 20149 | The lowest gap of a forked stream was reported, although its first records were on the path to a higher gap. | In a stream with copies, every requested gap must be lacked. |
| 30038, 30120, 33082, 33202, 142517 | A device without heads had lost nothing that it could notice, so it never repeated its log and missed a fork. The livelock was hours of probes with a `release_after` of 2 s. | It repeats the log at its first probe or roster change. |
| 131796, found later | The backup had reported the loss, but the oracle judged that report only after the original had become another member. Reading the trace also showed that a backup's range began after its original's acknowledgment. | The oracle judges reports before an ID changes. A backup ignores those acknowledgments (`backup_reports_each_pruned_blob_that_its_original_has_sent`). |
| 7500140, 33592 | The oracle applied a roster or a removal from the other branch of a forked log. The device of 7500140 had reported the loss. | It uses the device's own branch, and now checks `sent` after a removal on a forked log too. |

The oracle had required `forked` on every device. It now requires that on each device with a running member that reports it or is on another branch.
The others have no reason to probe the signal: in 30038, no running device but the added one had ever known of the lost addition.

**Cost.** A new device or a copy that has no heads at its first probe or roster change repeats its log once. A loss in a stream with copies is reported after the other gaps are answered.

**Test.** In `sorrel-simulator/tests/simulation/wipes.rs`, those of 20.73, `backup_that_lacks_acknowledged_blobs_takes_a_new_id_and_gets_those_of_a_former_member`,
`backup_that_waits_for_a_dormant_holder_is_not_polled_continuously`, `loss_report_for_the_branch_of_an_original_names_no_blob_of_its_backup` and
`copies_that_no_member_has_answered_agree_on_the_log_or_report_a_fork`. `passes_the_seeds_of_backups_that_keep_their_id` runs 21382, 32026, 32362, 33862, 131796 and 142517.
