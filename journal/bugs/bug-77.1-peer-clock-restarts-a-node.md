# 77.1 A peer's clock that is 3 s ahead stops a relay of three nodes with one down

**Found by** a model that tested an attempt at [33.3](bug-33.3-node-returns-from-copy-or-memory-snapshot.md) on real processes. That attempt had caused it.

**Symptom.** A node reboots with a clock that is 3 s ahead, or returns with one that always was. The only other node starts again as after a power loss, and then waits for the dead one.

**Cause.** Only another peer could refute a gain. And a restarted process replaced the saved offset with those of the peers that it had heard.

**Fix.** A round trip to a gateway removed most cases, but not a step of the clock during a restart. So the attempt is reverted, and no node reads a peer's clock.

**Test.** None, since the code is gone. No release had it.
