# 23.200 `promise-check` demanded blobs that were never `sent`

**Found by** `promise-check/run local --seed 23002 --volumes`: "d1 never got blob d0/47 and 98 more".

**Cause.** The check was wrong. The relay had been full, and had refused the sender's copies for both recipients. The sender then uploaded
those for one recipient, and was destroyed before it had retried the other. So 99 blobs were never `sent`, one member had them, and the other was `synced`.

The check demands every blob that a remaining member has, which is more than the promise. A peer names such a blob once its author is removed, or has been
silent for weeks. A script in the simulator showed both. The check did neither within its 240 s.

**Fix.** It still demands those blobs. If a `synced` device lacks only blobs that were never `sent`, it first removes their dead author by force, as the
user would. A missing `sent` blob causes no such removal.
