# 45.2 One slow zone stops the sends of a third of the devices

**Found by** a model that tested the fix of [23.300](bug-23.300-repair-sustains-an-overload.md), which had caused it. No release has it.

**Symptom.** The links between one zone and the others got a round trip of 600 ms. Under light load, 3 to 6 of 12 senders had no `sent` after 60 s.

**Cause.** The slow zone's nodes refused writes as in [45.1](bug-45.1-longer-round-trip-refuses-every-write.md), and a gateway takes `Overloaded` as final. They did not report their lag either. A quiet link renews
its sample only if it is slow, so the median of every healthy node covered only its slow links.

**Fix.** A node whose median shows a backlog also probes its live links without a sample. Counting those as zero would hide a slow node in a large, quiet pod. A lagging node
[declines](bug-45.3-partition-leaves-sends-unconfirmed.md) the writes that it would refuse.

At first it also probed the links that had never had a probe. Their first round trip became their minimum, so they showed no backlog, and a slow node with many such links stopped reporting its lag. An existing test found that.

**Cost.** One probe per link and second, on a node with a backlog.

**Test.** `nodes_of_a_slow_zone_report_their_lag_on_a_quiet_relay` in `sorrel-relay`, and `regressions/tests/test_node_link_delay.py`.
