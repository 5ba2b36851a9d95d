# 23.201 `promise-check` cut every link on a saturated machine

**Symptom.** In a CI run at a load average of 500 to 650 on 32 cores, two groups had not converged after 950 s. For 15 minutes no node heard another, and no
device could connect, although no fault was active. The check's own calls of `device status`, which needs no network, took 40 to 280 s each.

**Cause.** One Python thread forwards all traffic, and got the same CPU share as each of the other runnable threads. Once an iteration of its loop outlasts
the link timeouts, all processes redial, and the thread searches `/proc` for the owner of each connection, also of those that have timed out.

**Wrong guess.** A device flooded the proxies, since the run recovered as a group was killed. The order was the reverse: the group ended because the loop had recovered.

**Fix.** As root, that thread runs at niceness -15, which its children do not inherit. It drops a connection whose client has gone without a search.
No limit, fault or rule has changed.

| CI's command, beside 120 busy loops on 3 CPUs | Silent or timed-out links of gateways | Result |
|---|---|---|
| Before | 30 | The cluster had not formed after 240 s. |
| After | 0 | No violation, in 294 s |
