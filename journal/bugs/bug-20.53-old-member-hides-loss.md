# 20.53 After relay data loss, a member on 0.2.0 can suppress another device's loss report

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone got `sent` for 5 blobs, all disks were erased, and a laptop removed the phone by force. Once a tablet on 0.2.0 had answered, the laptop's
`recv` succeeded with neither the blobs nor a loss report. With the tablet on 0.3.0, the loss is reported.

**Cause**, read from the source. A recovering device of 0.2.0 sends `has_heads`, which decodes as `HeadsState::Complete`. `record_answer` (`sorrel-sync/src/recovery.rs`) takes that
as knowledge of all that the removed member had sent. By the source, 9.2 likewise remains with an adder on 0.2.0; that was not run.

**Fix.** A full status of 0.3.0 ends with a `RecoveryTrailer`. One without it counts as its sender's answer, but not as knowledge of the former members.

**Cost.** The report also appears if the member on 0.2.0 had every blob. A new device still relies on the heads of an adder on 0.2.0.

**Test.** `test_forced_removal_causes_a_loss_report_beside_a_member_on_the_previous_release` in `regressions/tests/test_undetected_data_loss.py`.
