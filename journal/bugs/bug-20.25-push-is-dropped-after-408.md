# 20.25 A push that gets 408 Request Timeout is dropped

**Found by** a model that tested the operator's tools and the notifier.

**Symptom.** No retry followed, although the sender had been told that its request was accepted.

**Cause.** `Response::classify` retried only 5xx and 429.

**Fix.** It retries 408 too, for all three services.

**Cost.** None.

**Test.** `repeats_a_push_whose_request_timed_out`.
