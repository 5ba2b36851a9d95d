# 7.6 The documented restore cannot complete, or records running nodes as removed

**Found by** a model that tested the operator's tools, and one that tested recovery.

**Symptom.** With the first gateway or node gone, `refresh` asked for `refresh`. With a later node gone, `refresh` asked for its directory and `remove`
for `refresh`. On an erased cluster, `refresh` listed the added nodes as removed.

**Cause.** The first is that of [7.2](bug-7.2-refresh-restores-revoked-token.md). For the last, a node's absence from the map counted as its removal.

**Fix.** The latest secrets count. `remove` changes only the map for a node that the directory does not list. Only a map entry marks a node as
removed, and a map without a control group restores none. `refresh` takes `notifier_address` from any gateway and gives it to all.

A backup that lacks only `add-notifier` is still not refused, like one that lacks an edited setting: gateways do not report either.

**Cost.** None.

**Test.** `refresh_succeeds_when_the_first_node_and_a_later_one_are_gone`, `refresh_keeps_the_added_nodes_that_an_erased_map_lacks`, and that of 7.2.
