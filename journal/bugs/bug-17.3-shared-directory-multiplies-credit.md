# 17.3 Idle processes on one directory multiply its use of credit

**Found by** a model that tested the gateway and the notifier.

**Symptom.** 32 MiB of tokens did not pay for 20 MiB.

**Cause.** Every connected process uploaded the unconfirmed copies (`outbox/uploads.rs`).

**Fix.** A process starts no upload for a recipient while another has the lease (`outbox/leases.rs`). That ends with the upload, a refusal,
the start of a process, or 5 s without a confirmed cell.

**Cost.** A running process continues the upload of a killed or suspended one after up to 5 s. After a refusal or an expiry, two processes may upload the
same copies. Repair answers and redeposits have no lease.

**Test.** `delivery::uploads_each_copy_from_one_of_several_processes` and `continues_the_upload_of_a_killed_process`, and
`test_idle_processes_of_a_directory_use_no_credit` in `regressions/tests/test_wake_ups_and_credits.py`.
