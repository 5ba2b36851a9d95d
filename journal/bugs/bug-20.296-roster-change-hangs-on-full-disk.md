# 20.296 `add`, `remove` and `leave` never time out if the disk fails during the change

**Found by** a model that tested the clients.

**Symptom.** They were still running after 480 s. In 3 of 330 trials, one instead failed without saying that its change was pending.

**Cause.** Each reconnection repeated the request or the cells whose commit had failed, which counted as progress. The error of a last commit replaced the report.

**Fix.** A command ends once commits have kept failing for its timeout, and that commit's error is ignored.

**Cost.** Two passing storage errors in one long download can end a command. It continues when it is repeated.

**Test.** `test_removal_times_out_after_a_storage_error`. The missing report is a race, and has no test.
