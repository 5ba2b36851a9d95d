# 23.21 A silent peer is probed at a constant, high rate with a short `release_after`

**Found by** `relay-wipe` seed 96003827, which ended with `livelock: write_requests=150004`.

**Symptom.** With `release_after` of 2 s, a device makes 160 requests per minute for three silent peers, without end.

**Cause.** The interval of the probes grew only to a quarter of `release_after`, or stayed at its first value if that was longer. The rest of that run is by design. The last member may not
change the roster, so its three forced removals abandoned its peers. The relay had lost an epoch that only they knew, and the simulated user discards such a device after a day.

**Fix.** The longest interval doubles after every 32 unanswered probes, up to an hour. The default's interval is 42 hours, and is unchanged. The simulator's limit is unchanged too.

**Test.** `traffic::probes_a_silent_peer_ever_less_often_with_a_short_release_after`.
