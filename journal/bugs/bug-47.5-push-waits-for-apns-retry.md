# 47.5 After one APNs server error, later blobs get no push for 15 minutes

**Found by** a model that tested the operator's tools.

**Cause.** A new request replaces a push that waits for its retry, and advances its deadline. It counts as coalesced, and only a queued one woke the dispatcher, which slept until the old deadline.

**Fix.** Both wake it. That costs one more wake-up of the task per coalesced request.

**Test.** `regressions/tests/test_push_retries.py`.
