# 20.162 An interrupted `add-node` can be neither repeated nor undone

**Found by** a model that tested the operator's tools.

**Symptom.** The command was killed between writing `cluster.toml` and changing the map. Repeating it failed, and so did `remove`. Only starting the node helped.

**Cause.** `add-node` looked for the node in `cluster.toml`, and `remove` in the map.

**Fix.** For a node that only `cluster.toml` lists, the same `add-node` finishes the files and the map, and `remove` adds it to the map first.

**Cost.** One more query per `add-node`.

**Test.** `regressions/tests/test_added_nodes.py`.
