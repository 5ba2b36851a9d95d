# 19.1 Collapses and a growing tail under sustained load

Open, and not reproduced as a refusal or a failure to recover.

**Found by** a model that measured the relay's speed.

**Symptom.** Two runs at 10,000 sends/s on a busy machine collapsed. Over ten minutes, p99 confirmation rose from 120 to 680 ms. On 30 nodes, the median rose
from 39 to 205 ms at the first merges ([fleet](fleet.md)).

**Cause.** Unknown.

**Attempt.** Twelve minutes at 4,400 sends/s on three local nodes kept p99 at 24 to 29 ms. Thirty nodes past their first merges, with an overload, were not run.

**Test.** None: there is no reproduction, and CI has no timed tests.
