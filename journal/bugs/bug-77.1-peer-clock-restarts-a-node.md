# 77.1 A peer's clock that is 3 s ahead stops a relay of three nodes with one down

**Found by** a model that tested the fix of [33.3](bug-33.3-node-returns-from-copy-or-memory-snapshot.md) on real processes. That fix had caused it.

**Symptom.** A node reboots with a clock that is 3 s ahead, or returns with one that always was. The only other node starts again as after a power loss, and then waits for the dead one.

**Cause.** Only another peer could refute a gain. And a restarted process replaced the saved offset with those of the peers that it had heard.

**Fix.** A round trip on an older link to a gateway refutes it too. The saved offset never falls until the machine reboots.

**Cost.** Two frames on the gateways' links. A peer whose clock was once far ahead hides a snapshot from a restarted process until then.

**Test.** `peer_that_reboots_with_a_wrong_clock_beside_a_dead_node_stops_no_write` and `runtime_file_keeps_the_clock_of_a_peer_that_is_down` in the relay simulator.
