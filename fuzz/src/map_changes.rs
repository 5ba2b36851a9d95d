//! An operator's map changes, into the map, the planner, gossip and a live node.

use std::sync::Arc;
use std::time::Duration;

use sorrel_control::planner::{Survey, schedule_changes};
use sorrel_relay::map::{Epoch, Incarnation, MapChange, NodeState};
use sorrel_relay::{ControlConfig, Input};
use sorrel_store::ShardId;
use sorrel_wire::codec;
use sorrel_wire::frame::{GatewayLinkFrame, NodeId, decode_frames};

use crate::relay::{Relay, build_map, build_member};

const NODE_COUNT: u32 = 4;
const MAX_CHANGE_COUNT: usize = 64;

/// Applies the changes that `input` encodes. Each shard must keep distinct member replicas, a
/// rejected change must change nothing, and an encoding or a delta must reproduce the map.
pub fn run_input(input: &[u8]) {
    let initial_map = build_map(NODE_COUNT, 3);
    let (mut map, mut relay) = (initial_map.clone(), Relay::start(initial_map.clone()));
    for change in decode_frames(input)
        .map_while(Result::ok)
        .take(MAX_CHANGE_COUNT)
    {
        let previous = map.clone();
        if map.apply_change(&change).is_err() {
            assert_eq!(map, previous);
            continue;
        }
        for (_, entry) in map.list_shards() {
            let members = map.list_nodes().filter(|(id, _)| entry.is_holder(*id));
            assert_eq!(members.count(), entry.list_holders().count(), "{entry:?}");
            assert!(entry.joining.iter().all(|id| entry.replicas.contains(id)));
        }
        assert_eq!(
            codec::decode(&codec::encode(&map)).ok().as_ref(),
            Some(&map)
        );
        for base in [&previous, &initial_map] {
            let delta = map.compute_delta(base.get_version());
            assert_eq!(base.merge_delta(delta).as_ref(), Some(&map));
        }
        relay.now += Duration::from_secs(1);
        relay.handle_input(Input::Map(Arc::new(map.clone())));
        relay.handle_frame(GatewayLinkFrame::Ping);

        let status = relay.node.get_status();
        let survey = Survey {
            statuses: map
                .list_nodes()
                .map(|(id, _)| (id, status.clone()))
                .collect(),
            ..Survey::default()
        };
        let mut planned_map = map.clone();
        for change in schedule_changes(&map, &survey, &ControlConfig::default()) {
            assert_eq!(planned_map.apply_change(&change), Ok(()), "{change:?}");
        }
    }
}

/// Returns a move to a new node and a loss of a node, for each shard and node.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let seeds = (0..16).map(|index| {
        let (shard, from, to) = (
            ShardId(index / 4),
            NodeId(u32::from(index) % 4),
            NodeId(NODE_COUNT),
        );
        let changes = [
            MapChange::AddNode(build_member(NODE_COUNT)),
            MapChange::StartMove { shard, from, to },
            MapChange::FinishCopy { shard, to },
            MapChange::FinishJoin {
                shard,
                epoch: Epoch(2),
                node_id: to,
            },
            MapChange::SetIncarnation {
                node_id: from,
                incarnation: Incarnation::LOST,
            },
            MapChange::SetNodeState {
                node_id: to,
                state: NodeState::Draining,
            },
            MapChange::CancelMove { shard, to },
        ];
        changes.iter().flat_map(codec::encode).collect()
    });
    seeds.collect()
}
