# 21.244 `add-node` refuses a zone that a cluster of 0.3.0 has

**Found by** a model that tested the [refusals of misread input](../decisions/typed-input.md), before their release.

**Symptom.** No node could be added to a zone such as `dc1:rack0`. Another spelling is another zone, so two replicas could share a rack.

**Cause.** The argument parser checked the name, and does not know the cluster.

**Fix.** `create` and `add-node` check only the zones that no node has yet. Allowing more characters was rejected, because 0.3.0 stored any text.

I compared the other new refusals with what 0.3.0 generates and documents. One more applies to a generated value: the `data_directory` of
`create --data-dir '$HOME/data'`. It works where that directory exists, and needs an edit on a new machine. `--check` names it, like any refused value that was edited by hand.

**Test.** `test_node_can_be_added_to_any_zone_of_an_earlier_release` in `regressions/tests/test_misread_input.py`.
