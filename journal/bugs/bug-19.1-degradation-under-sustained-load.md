# 19.1 Collapses and a growing tail under sustained load

Not reproduced as a refusal or a failure to recover, in two attempts. The latency is a [missed target](../../docs/performance.md).

**Found by** a model that measured the relay's speed.

**Symptom.** Two runs at 10,000 sends/s on a busy machine collapsed. Over ten minutes, p99 confirmation rose from 120 to 680 ms. On 30 nodes, the median rose
from 39 to 205 ms at the first merges ([fleet](../measurements/fleet.md)).

**Cause.** Unknown.

**Attempt.** Twelve minutes at 4,400 sends/s on three local nodes kept p99 at 24 to 29 ms.
Thirty nodes on one busy machine of 32 cores served 16,000 devices of the reference mix: 300 s at 2,000 sends/s, 15 s at 20,000, and 240 s at 2,000.
None of 1,379,448 sends was refused, and the drain took 14 s without a violation. It left 6,756 of 13 million cells. The overload, which also saturated the generator,
delayed confirmations by up to 4.1 s; in the last 120 s their p99 was 85 ms. The one store that was inspected had merged all its runs of the first six minutes.

**Test.** None: there is no reproduction, and CI has no timed tests.
