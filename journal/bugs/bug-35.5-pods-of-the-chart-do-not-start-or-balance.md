# 35.5 Pods of the chart fail their probes, do not balance, or inherit another cluster's state

**Found by** two models, which tested the operator's tools and replayed public bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| An added node's pod never passed a probe. | `add-node`, `add-gateway` and `add-notifier` served metrics on 127.0.0.1. | They inherit a wildcard address. |
| No probe succeeded on an IPv6 pod. | The documented command had `--metrics-ip 0.0.0.0`. | It has `::`, which accepts both families. |
| A new gateway replica got no connections from the others. | Loads were keyed by the gateway ID, which replicas share. | The key includes the process's nonce. |
| A new cluster on old `state` volumes waited for a node that it never had. | Nothing bound the directory to a cluster. | A separate state directory has the file `cluster-id`, and a node of another cluster exits. |

Read in the same code: a repeated `add-node` compared a pending IPv6 address without its brackets, and so added the node twice. It now uses the stored form.

**Cost.** The load of a stopped gateway process counts in the mean until it expires. A state directory is bound only once this release has run on it.

**Tests.** `regressions/tests/test_helm_chart.py` and `test_gateway_replicas.py`.
