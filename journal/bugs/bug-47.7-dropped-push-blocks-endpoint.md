# 47.7 After a push has failed six times, later blobs get no push for 17 minutes

**Found by** a model that tested the operator's tools, with a push service that failed for six minutes.

**Cause.** The scheduler set the next backoff of 1,024 s after the last attempt too, although it dropped the push.

**Fix.** After the last attempt, only the service's `Retry-After` blocks the endpoint. In a longer outage, a new request starts the six attempts again.

**Test.** `dropped_push_delays_no_later_request`, in virtual time. The case takes seven minutes with processes.
