//! A model of the control plane: one linearizable map that may be unavailable for a long time.
//!
//! It commits changes with the real [`ClusterMap::apply_change`], runs the real planner, and tells
//! only some nodes, so the others act on stale maps until gossip reaches them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use sorrel_control::planner::{Planner, has_planned_changes};
use sorrel_relay::NodeStatus;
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
    planner: Planner,
}

impl MapService {
    pub fn new(world: &World) -> Self {
        Self {
            map: Arc::clone(&world.initial_map),
            is_available: true,
            operator_changes: VecDeque::new(),
            planner: Planner::default(),
        }
    }

    /// Returns whether the service has nothing left to do.
    pub fn is_idle(&self) -> bool {
        self.operator_changes.is_empty()
            && self.list_removals().is_empty()
            && !has_planned_changes(&self.map)
    }

    /// Drops `change` if the service is unavailable or the map rejects it.
    pub fn commit_change(&mut self, world: &mut World, change: &MapChange) {
        if self.is_available && Arc::make_mut(&mut self.map).apply_change(change).is_ok() {
            world.print_line(format_args!("{:?} {change:?}", self.map.get_version()));
            let is_join = matches!(change, MapChange::FinishJoin { .. });
            world.statistics.finished_joins += u64::from(is_join);
            world.committed_map = Arc::clone(&self.map);
            self.publish_map(world);
        }
    }

    pub fn handle_tick(&mut self, world: &mut World, statuses: BTreeMap<NodeId, NodeStatus>) {
        if self.is_available {
            let mut changes = (self.planner).plan_round(
                &self.map,
                statuses,
                &world.options.control,
                world.get_now(),
            );
            changes.extend(self.operator_changes.drain(..));
            changes.extend(self.list_removals());
            for change in changes {
                self.commit_change(world, &change);
            }
            self.publish_map(world);
        } else {
            self.planner.reset_timers();
        }
    }

    /// Leaves such moves to the planner. A replica that is replaced while it is down and has the last
    /// copy loses nothing, but no join can wait for it, so readers miss its cells until it returns.
    pub fn drop_moves_of_joining_replicas(&mut self) {
        self.operator_changes.retain(|change| {
            !matches!(change, MapChange::StartMove { shard, from, .. } if self.map.get_shard(*shard).joining.contains(from))
        });
    }

    /// The map rejects the removal of a draining node until it holds no shard.
    fn list_removals(&self) -> Vec<MapChange> {
        let nodes = self.map.list_nodes();
        let draining = nodes.filter(|(_, node)| node.state == NodeState::Draining);
        let state = NodeState::Removed;
        (draining.map(|(node_id, _)| MapChange::SetNodeState { node_id, state })).collect()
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
