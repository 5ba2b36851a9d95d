# 18.2 Anyone with the access token can fill the relay, or use up the budget of a shared address

Open.

**Found by** a model that read the project's own records.

**Symptom.** A refused upload succeeded after a gateway's restart. One client's uploads get those of another group at its address refused.

**Cause.** Budgets are per address and gateway, and were in the process's memory. The reserved one needs no credit, and nothing stored expires.

**Attempt.** The budgets now outlast a restart.

| Option | Result |
|---|---|
| Every budget starts empty | Rejected on paper: after each restart, a blob of 16 MiB for four recipients would be refused for 8 minutes. |
| A file on disk, or a record on the nodes | Rejected: neither may hold anything about an address, and the keyed hash of an IPv4 address can be enumerated. |
| A file in `/dev/shm` (chosen) | It is written once per sixteenth of a budget. A reboot or a new container renews the budgets. |

Its cost is that the keyed hash of an address that has stored over 256 MiB, or 64 MiB of reserved writes, outlasts the process in the machine's memory.

**Attempt for a shared address.** A connection took no more data than it left for the others (the commit "Try giving a connection half of its address's remaining budget", reverted).
A user who is alone at an address then got 2 GiB instead of 4 until a reconnection, while three connections in a row took 2, 1 and 0.5 GiB, which is all but the small senders' part. The test below still failed.

The rest needs an identity for each user. A gateway must not tell two clients of one address apart, or a status from data, so any rule that admits the victim's write admits the other client's.
[Credits](../decisions/budgets.md) are that identity for data, but need a backend, so they cannot be the default. Requiring them for reserved writes would stop a device without credit
from acknowledging, and so from emptying mailboxes. Expiry would drop stored blobs.

**Test.** In `regressions/tests/test_security.py`, `test_address_budget_outlasts_a_gateway_restart` passes, and
`test_client_does_not_exhaust_the_budget_of_a_shared_address` is an expected failure.
