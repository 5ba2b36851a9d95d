# A zone's outage, and a send's slowest machine

**Problem.** On 30 machines at 40,000 sends/s, a zone and its gateways were silent for five minutes. The rate held, but the p99 confirm was 2.5 s
for the first 30 s and 730 to 960 ms afterwards, and the catch-up took 140 s.
