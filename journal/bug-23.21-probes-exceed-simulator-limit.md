# Bug 23.21: a `relay-wipe` run exceeds the simulator's request limit

Unconfirmed. `sorrel-sim simulate --profile relay-wipe --seed 96003827` ends with `livelock: write_requests=150004`.

The run has `release_after` = 2 s. The relay has lost epoch 4, which only stopped devices know. The last running member stays `synced` in epoch 3, and probes its three silent peers at a constant 160 requests per minute. The simulator waits a day for convergence, and reaches its limit after 16 hours.

The rate follows from `release_after`, so the limit may be all that is wrong. Not explained: that member's three forced removals at 00:24:53 never become pending. Check first whether it may change the roster.
