# 63.2 Gateways shed connections during an outage

**Found by** a model, in the metrics of a run on 30 machines.

**Symptom.** While a zone was silent, the other gateways closed 735 connections a second, and their devices had a p99 confirm of 540 ms instead of 360.

**Cause.** Within ten minutes of a gateway's start, those above the mean close connections. The outage had moved devices unevenly, and a closed device may dial a silent gateway first.

**Fix.** A gateway sheds nothing while a fifth of its nodes, and at least two, are unreachable. The first version also counted one node of three, and a model then showed that a restarted gateway got no connections. Balancing after a restart waits for that to end.

**Test.** `sheds_no_connection_while_a_fifth_of_the_nodes_is_unreachable` in `sorrel-gateway`.
