# 20.112 `handover --timeout` never expires beside a waiting member

**Found by** a model that tested the clients.

**Symptom.** With `--timeout=15s` the command still ran after 90 s, while another process sent or `release_after` was short.

**Cause.** Every status of a member that lacked blobs counted as progress.

**Fix.** A status counts only if the member lacks fewer blobs from before the call than ever.

**Cost.** None.

**Test.** `test_handover_times_out_beside_waiting_member` in `regressions/tests/test_handover_timeout.py`.
