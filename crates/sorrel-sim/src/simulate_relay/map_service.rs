//! A model of the control plane: one linearizable map that may be unavailable for a long time.
//!
//! It commits changes with the real [`ClusterMap::apply_change`] and tells only some nodes, so the
//! others act on stale maps until gossip reaches them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use sorrel_relay::map::{ClusterMap, MapChange, NodeState};
use sorrel_wire::frame::NodeId;

use super::network::Address;
use super::world::{Event, World};

pub(super) const COMMIT_LATENCY: Range<Duration> =
    Duration::from_millis(1)..Duration::from_millis(500);

pub(super) struct MapService {
    pub map: Arc<ClusterMap>,
    pub is_available: bool,
    /// An operator's changes, which wait until the service is available.
    pub operator_changes: VecDeque<MapChange>,
}

impl MapService {
    pub fn new(world: &World) -> Self {
        Self {
            map: Arc::clone(&world.initial_map),
            is_available: true,
            operator_changes: VecDeque::new(),
        }
    }

    /// Returns whether the service has nothing left to do.
    pub fn is_idle(&self) -> bool {
        self.operator_changes.is_empty() && self.plan_changes().is_empty()
    }

    /// Drops `change` if the service is unavailable or the map rejects it.
    pub fn commit_change(&mut self, world: &mut World, change: &MapChange) {
        if self.is_available && Arc::make_mut(&mut self.map).apply_change(change).is_ok() {
            world.print_line(format_args!("{:?} {change:?}", self.map.get_version()));
            let is_join = matches!(change, MapChange::FinishJoin { .. });
            world.statistics.finished_joins += u64::from(is_join);
            self.publish_map(world);
        }
    }

    pub fn handle_tick(&mut self, world: &mut World) {
        if self.is_available {
            for change in std::mem::take(&mut self.operator_changes) {
                self.commit_change(world, &change);
            }
            for change in self.plan_changes() {
                self.commit_change(world, &change);
            }
            self.publish_map(world);
        }
    }

    /// Moves the shards of draining nodes to active nodes, and then removes those nodes.
    fn plan_changes(&self) -> Vec<MapChange> {
        let list_nodes = |state| {
            let nodes = self.map.list_nodes();
            nodes.filter_map(move |(node_id, node)| (node.state == state).then_some(node_id))
        };
        let mut changes = Vec::new();
        for from in list_nodes(NodeState::Draining) {
            let shards = self.map.list_shards();
            for (shard, entry) in shards.filter(|(_, entry)| entry.is_holder(from)) {
                if entry.shard_move.is_some_and(|other| other.to == from) {
                    changes.push(MapChange::CancelMove { shard, to: from });
                }
                let targets = list_nodes(NodeState::Active).filter(|to| !entry.is_holder(*to));
                changes.extend(
                    targets
                        .last()
                        .map(|to| MapChange::StartMove { shard, from, to }),
                );
            }
            changes.push(MapChange::SetNodeState {
                node_id: from,
                state: NodeState::Removed,
            });
        }
        changes
    }

    fn publish_map(&self, world: &mut World) {
        let is_reachable = |node_id: &NodeId| {
            !(world.network).is_blocked(Address::MapService, Address::Node(*node_id))
        };
        let node_ids = self.map.list_nodes().map(|(node_id, _)| node_id);
        if let Some(node_id) = node_ids.filter(is_reachable).choose(&mut world.rng) {
            let delay = world.draw_duration(COMMIT_LATENCY);
            (world.queue).schedule(delay, Event::Map(node_id, Arc::clone(&self.map)));
        }
    }
}
