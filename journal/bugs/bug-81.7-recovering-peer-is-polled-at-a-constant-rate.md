# 81.7 A recovering peer is polled at a constant, high rate with a short `release_after`

Open. No fix was attempted.

**Found by** a model that ran `relay-wipe` seed 81046580, which fails with "livelock".

**Symptom.** With `release_after` of 2 s, a new device makes about 50 requests per minute, counting the answers, until its adder's recovery ends. In that seed the recovery lasts for the day that [68.1](bug-68.1-repeated-seal-forks-the-log.md) waits. The default `release_after` is not affected.

**Cause.** The fix of [23.21](bug-23.21-probes-exceed-simulator-limit.md) doubles the interval after every 32 probes. But each answer lowers that count to `MAX_STALLED_PROBE_COUNT`, which is 3, and a recovering peer answers every poll. Release 0.4.0 has the same limit.

**Left to try.** Count the probes for the doubling separately, and reset that count only when no answer is due.

**Test.** `polls_a_recovering_peer_ever_less_often_with_a_short_release_after` in the simulator's tests is an expected failure. `polls_a_recovering_peer_rarely_with_the_default_release_after` is its control.
