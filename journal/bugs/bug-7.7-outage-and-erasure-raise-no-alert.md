# 7.7 A total outage does not page, and an erased shard or store raises no alert

**Found by** a model that tested recovery.

**Symptom.** 0 of 600 sends were confirmed, and no page was pending. A damaged index page or manifest raised nothing.

**Cause.** The rules counted failed writes, and a device without a subscription writes nothing. Only damaged cell bodies had a counter, and
`increase` misses what a process counts before its first scrape.

**Fix.** `SorrelNoShardServed` pages without any traffic, and `SorrelSubscriptionsFail` for a part of the shards. `SorrelCorruption` uses the counter of
all storage faults. `SorrelNodeRejoined` and `SorrelDiskStalled` are tickets. The counters' rules also match a series that starts above zero.

**Cost.** Replacing a disk opens a ticket for an hour.

**Test.** The last cases of `deploy/alerts-test.yml`; `alerts_and_dashboard_use_only_exposed_metrics`; `node_is_unhealthy_while_it_hears_no_majority` for the gauge.

The tester's script, `total_outage_does_not_page.py`, caused the outage with a damaged index page, which no longer stops a shard. `test_outage_of_all_shards_pages_without_traffic` replaces it: it erases
a disk instead, and evaluates the rules on the nodes' real metrics. It fails with the nodes of 0.2.0.
