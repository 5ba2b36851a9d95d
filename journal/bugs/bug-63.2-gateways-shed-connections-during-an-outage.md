# 63.2 Gateways shed connections during an outage

**Found by** a model, in the metrics of a run on 30 machines.

**Symptom.** While a zone was silent, the other gateways closed 735 connections a second, and their devices had a p99 confirm of 540 ms instead of 360.

**Cause.** Within ten minutes of a gateway's start, those above the mean close connections. The outage had moved devices unevenly, and a closed device may dial a silent gateway first.

**Fix.** A gateway sheds nothing while a fifth of its nodes, and at least two, are unreachable. The first version also counted one node of three, and a model then showed that a restarted gateway got no connections. Balancing after a restart waits for that to end.

With one node per zone that rule never applied. So one node of up to five counts too, while the node that answers the gateway's query has not heard from some gateway for 6 s per node.
A removed gateway counts as silent until that node restarts, which only matters while a node is down.

**Tests.** `sheds_no_connection_while_a_fifth_of_the_nodes_is_unreachable` in `sorrel-gateway`, and `reports_a_silent_gateway_until_a_process_with_its_id_returns` in `sorrel-control`.
