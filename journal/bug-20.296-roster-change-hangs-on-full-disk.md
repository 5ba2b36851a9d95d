# 20.296 `add`, `remove` and `leave` never time out if the disk fails during the change

**Found by** a model that tested the clients.

**Symptom.** They were still running after 480 s. In 3 of 330 trials, one instead failed without saying that its change was pending.

**Cause.** Each reconnection repeated the request or the cells whose commit had failed, which counted as progress. The error of a last commit replaced the report.

**Fix.** Neither counts until the storage error has ended, and that commit's error is ignored.

**Cost.** After a passing storage error, a command can time out during a long download. It continues when it is repeated.

**Test.** `test_removal_times_out_after_a_storage_error`. The missing report is a race, and has no test.
