//! The first version of the cluster map.

use std::collections::BTreeMap;

use rand::rngs::ChaCha8Rng;
use rand::{Rng, SeedableRng};
use sorrel_wire::frame::NodeId;

use super::{ChangeError, ClusterMap, Epoch, MAX_REPLICA_COUNT, MapVersion, ShardEntry};
use crate::ClusterConfig;

/// A [`ClusterConfig`] that describes no cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ClusterConfigError {
    /// An even count tolerates no more failures than the odd count below it.
    #[error("replication_factor={0} is not 1, 3 or 5")]
    ReplicationFactor(usize),

    /// A shard needs distinct nodes.
    #[error("node_count={node_count} is below replication_factor={replication_factor}")]
    TooFewNodes {
        /// Nodes listed.
        node_count: usize,
        /// Replicas per shard.
        replication_factor: usize,
    },

    /// A node is listed twice.
    #[error(transparent)]
    Node(#[from] ChangeError),
}

impl ClusterMap {
    /// Returns version 1. Every node computes the same map, in whatever order `config` lists them.
    ///
    /// Each replica goes to the least loaded node of the zones that its shard uses least.
    pub fn from_config(config: &ClusterConfig) -> Result<Self, ClusterConfigError> {
        let replication_factor = config.replication_factor;
        if replication_factor.is_multiple_of(2) || replication_factor > MAX_REPLICA_COUNT {
            return Err(ClusterConfigError::ReplicationFactor(replication_factor));
        }
        if config.nodes.len() < replication_factor {
            return Err(ClusterConfigError::TooFewNodes {
                node_count: config.nodes.len(),
                replication_factor,
            });
        }
        let mut map = Self {
            version: MapVersion::INITIAL,
            layout: config.shard_count,
            nodes: BTreeMap::new(),
            shards: Vec::new(),
            group: None,
        };
        for member in &config.nodes {
            map.add_node(member, map.version)?;
        }
        let mut placement = Placement::new(&map);
        let entries = map.layout.list_shards().map(|_| ShardEntry {
            epoch: Epoch(1),
            replicas: placement.select_replicas(replication_factor),
            joining: Vec::new(),
            shard_move: None,
            changed_in: map.version,
        });
        map.shards = entries.collect();
        Ok(map)
    }
}

struct Placement {
    candidates: Vec<Candidate>,
    rng: ChaCha8Rng,
}

#[derive(Clone, Copy)]
struct Candidate {
    node_id: NodeId,
    zone_index: usize,
    shard_count: usize,
    /// Random, so that a node shares its shards with many peers and rejoins from all of them.
    tie_breaker: u32,
}

impl Placement {
    fn new(map: &ClusterMap) -> Self {
        let mut rng = ChaCha8Rng::from_seed([0; 32]);
        let mut zone_indexes = BTreeMap::new();
        let nodes = map.list_nodes().enumerate();
        let candidates = nodes.map(|(index, (node_id, node))| Candidate {
            node_id,
            zone_index: *zone_indexes.entry(&node.zone).or_insert(index),
            shard_count: 0,
            tie_breaker: rng.next_u32(),
        });
        let candidates = candidates.collect();
        Self { candidates, rng }
    }

    fn select_replicas(&mut self, replica_count: usize) -> Vec<NodeId> {
        let mut replicas = Vec::new();
        let mut zone_indexes = Vec::new();
        for _ in 0..replica_count {
            let candidates = self.candidates.iter_mut();
            let best = candidates
                .filter(|candidate| !replicas.contains(&candidate.node_id))
                .min_by_key(|candidate| {
                    let used = zone_indexes.iter();
                    let zone_use_count = used.filter(|zone| **zone == candidate.zone_index).count();
                    (zone_use_count, candidate.shard_count, candidate.tie_breaker)
                })
                .expect("there are at least replica_count nodes");
            best.shard_count += 1;
            best.tie_breaker = self.rng.next_u32();
            replicas.push(best.node_id);
            zone_indexes.push(best.zone_index);
        }
        replicas
    }
}
