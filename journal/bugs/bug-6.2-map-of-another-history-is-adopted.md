# The map of erased founders replaced the real one

## Found by
A model that tested the control plane.

## Symptom
Erased founders built a map whose version passed the real one, by a second group or by many moves. The intact nodes adopted it and
deleted their shards: 0 of 12, and 0 of 24, sent blobs arrived.

## Cause
Maps were ordered by version alone, although the two shared nothing but the configured first map.

## Fix
Each group that starts from the first map begins a history, and maps are ordered by history before version
([control plane](../../docs/control-plane.md#histories)). Nodes of different histories exchange only maps. A node that changes its history draws a new incarnation, forgets the log
positions that it witnessed, and keeps its cells until the replicas have pulled them.

The history is a tag and a time inside the group's random nonce, and each link starts with an empty delta that names the group. So no stored or
transmitted format changed, and nodes of 0.2.0 work beside new ones.

## Cost
One small message per link. Groups that start from the same map differ in 16 random bits instead of 64. A nonce of 0.2.0 looks tagged with
probability 2^-15, which matters only if a node returns with the map of an earlier group. A wrong clock can make the younger history continue.

## Test
`earlier_history_continues_although_erased_founders_have_a_higher_version` and `declared_history_continues_although_a_lost_node_has_a_higher_version` in
`crates/sorrel/tests/cluster/formation.rs`, and the tests of histories in `crates/sorrel-relay/tests/node/gossip.rs`.
