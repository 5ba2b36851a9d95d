# 74.3 Nodes of another release count as unreachable

**Found by** a model that followed the operations guide, with each process running from a copy of its directory. 0.4.0 has it too.

**Symptom.** With one of three nodes upgraded, `status` said that the others do not answer, and suggested `recover`. `recover --lost` accepted them while they confirmed writes, which started a second cluster.

**Cause.** A survey dropped the reason for a failed handshake, unless that was an unknown authority.

**Fix.** It also keeps a refused link version. `status` names those nodes, and `recover --lost` refuses them.

**Test.** `test_recover_refuses_running_nodes_of_another_release` in `regressions/tests/test_relay_upgrade.py`.
