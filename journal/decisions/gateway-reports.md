# Checking a rotation behind a load balancer

**Problem.** `rotate-token finish` dialed each address of the relay URL as a device does. With the PROXY protocol
that failed, so no rotation could finish. With a balancer's address edited into the URL it succeeded, but the URL was also
the list of gateways: it rewrote one file of three, said that the old token was refused, and the other two gateways
kept accepting it. A restored copy of the directory also added a node with a retired key: the cluster was "healthy", and 7 of 8 new
pairs of devices timed out.

| Option | Result, by reasoning except for the last |
|---|---|
| Dial the public address | Reaches whichever gateway the balancer picks. |
| Dial each listed gateway with a PROXY header | Tests the real handshake, but the operator's machine must bypass the balancer, and it misses a removed gateway that still runs, a copied directory, and every gateway that an old list lacks. |
| Read each gateway's metrics | The same gaps, and the port is on loopback by default. |
| Keep the tokens in the cluster map | One switch for all gateways, but admission would depend on the control plane, and nodes would store the token. |
| **Gateways report to the nodes** | Chosen. A gateway already asks one node a second for the node list, and one that reaches no node admits no device. The query now carries its ID, version, key epoch and token digests. |

A check counts only reports that arrived after it began, and lasts at least 2 s, so that an unlisted process is
seen. A listed gateway that is down fails it after 15 s, because it may start with the old file. `finish` only
writes files, so the claim that a token is revoked moved to a third step, `verify`. A removed gateway that is started
again later still accepts its old token; `status` warns of it.

**An old directory** shows in the same survey: a node or gateway ID beyond its lists, a later key epoch, a key or token that a
process has dropped before the directory did, or an unknown token. The directory keeps the digests of revoked tokens, since
otherwise a gateway that missed a rotation and a directory that missed one look alike. A revision number in every file
would have been simpler, but each change would then have to be copied to every machine.

**A node with a retired key exits.** It asks four other nodes in the background: asking before it listens would make
nodes that start together wait for each other. A gateway's report triggers the check but cannot decide it, or one
modified gateway could stop every node.

**A full disk.** A member that cannot write `control.state` is deleted, and was admitted again at once. With three
nodes on full tmpfs volumes and one map change, the nodes logged 555 lines in 24 s. Now a node waits for a 2 MiB test write, and they log 8.
The size matters: deleting the state file frees the blocks that a small write needs.

**Alerts.** `SorrelGatewayRequestsFail` paged after rolling restarts on 1 to 7 failures. A minimum volume alone would not
have helped a busy gateway, because `failures_total` also counts every subscription that a restarting node ends. The rule now
uses a counter of failed writes.

**Not changed.** A node's `/health` stays 200 when it is full: it still serves reads and releases, and a rolling restart
must be able to continue. A restarted gateway gets only new connections; moving open ones would cost handshakes for no device's benefit.
