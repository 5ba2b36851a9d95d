# When a replaced machine boots again, its successor rejoins without end

**Found by** a model that tested the operator's procedures.

**Symptom.** The old machine boots at an address that nobody dials. Both processes register their incarnations in turn, hundreds of times, and one restart of another node stops all sends.

**Cause.** Nothing checked that a process is the one at its node's address.

**Fix.** Before it listens, a process dials its own address, and exits if something completes the handshake as this node. Before it proposes an incarnation, and every 5 s while it leads the control group, it asks that address for a report, and exits if that has another incarnation.

**Cost.** Up to 1 s per start and per registration where a node's packets to its own address are dropped. An old machine that cannot reach its successor, but reaches the others, is not stopped.

**Test.** `replaced_machine_does_not_start_beside_its_successor` and `replaced_machine_stops_when_its_successor_starts` in `sorrel-node`.
