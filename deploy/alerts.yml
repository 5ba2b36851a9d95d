# Prometheus alerting rules. Scrape /metrics of every node and gateway.
groups:
  - name: sorrel
    rules:
      - alert: SorrelSendsFail
        expr: rate(sorrel_node_failed_writes_total[5m]) > 0.01 * rate(sorrel_node_confirmed_updates_total[5m])
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "Over 1% of writes fail: overload, or a shard without a majority."
      - alert: SorrelDiskFull
        expr: sorrel_node_space_level > 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "Appends are being refused. Add nodes."
      - alert: SorrelNoControlLeader
        expr: sum(sorrel_node_control_leader) < 1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "Sends continue, but no node rejoins and no shard moves."
      - alert: SorrelGatewayIsolated
        expr: sorrel_gateway_node_links == 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "The gateway reaches no node, and refuses devices."
      - alert: SorrelSlowConfirms
        expr: histogram_quantile(0.99, sum by (le) (rate(sorrel_gateway_write_duration_seconds_bucket[5m]))) > 0.05
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: "p99 of writes is above 50 ms at the gateways."
      - alert: SorrelNodeSilent
        expr: sorrel_node_silent_peers > 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "A neighbor of this node is down or cut off."
      - alert: SorrelNodeNotVoting
        expr: sorrel_node_voting_shards < sorrel_node_shards
        for: 1h
        labels:
          severity: ticket
        annotations:
          summary: "A rejoin is slow or stuck."
      - alert: SorrelMapBehind
        expr: max(sorrel_node_map_version) > min(sorrel_node_map_version)
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "A node is cut off, or was removed and still runs."
      - alert: SorrelCorruption
        expr: increase(sorrel_node_corrupt_cells_total[1h]) > 0
        for: 0m
        labels:
          severity: ticket
        annotations:
          summary: "Cells failed their checksum and were refetched. Replace the disk."
