//! A real node with one replica per shard, behind one gateway link.

use std::sync::Arc;
use std::time::Duration;

use sorrel_net::link::FrameBuffer;
use sorrel_relay::map::ClusterMap;
use sorrel_relay::{
    Action, ChannelCache, ClusterConfig, GatewayEvent, GatewayId, GatewaySession, Input,
    MemberConfig, Node, NodeOptions, SessionOutput, ShardKey,
};
use sorrel_store::{DigestKey, StoreConfig};
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::{GatewayLinkFrame, NodeId, NodeLinkFrame};
use sorrel_wire::relay_key::RelayPrivateKey;

pub struct Relay {
    pub node: Node<MemoryStore>,
    pub now: Duration,
    /// Sees each event before it is sealed.
    pub edit_event: fn(&mut GatewayEvent),
    session: GatewaySession,
}

pub fn derive_relay_key() -> RelayPrivateKey {
    RelayPrivateKey::from_seed(1, &[7; 32])
}

pub fn build_member(index: u32) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node{index}:1"),
        zone: format!("zone{}", index % 3),
    }
}

pub fn build_map(node_count: u32, replication_factor: usize) -> ClusterMap {
    let config = ClusterConfig {
        replication_factor,
        shard_count: 4.try_into().expect("4 is a power of two"),
        ..ClusterConfig::new((0..node_count).map(build_member).collect())
    };
    ClusterMap::from_config(&config).expect("the configuration is valid")
}

impl Relay {
    /// Starts node 0 of `map`.
    pub fn start(map: ClusterMap) -> Self {
        let options = NodeOptions {
            noted_loss_number: 0,
            runtime_record: None,
            durable_record: None,
            birth_times: Default::default(),
            disks_are_never_restored: false,
            omitted_clause: None,
            requires_control_group: false,
            node_id: NodeId(0),
            digest_key: DigestKey([3; 16]),
            mailbox_quota_cells: 256,
            capacity_cells: None,
            repair_cells_per_s: 1 << 15,
            move_cells_per_s: 1 << 15,
            scrub_cells_per_s: 1,
            tombstone_retention: Duration::from_secs(600),
        };
        let store = MemoryStore::new(StoreConfig {
            layout: map.get_layout(),
            digest_key: options.digest_key,
        });
        let node = Node::new(options, Arc::new(map), store, 0, Duration::ZERO);
        let cache = ChannelCache::new(
            [derive_relay_key()],
            ShardKey::from_cluster_secret(&[0; 32]),
            64,
        );
        Self {
            node: node.expect("an empty store opens"),
            now: Duration::ZERO,
            edit_event: |_| {},
            session: GatewaySession::new(Arc::new(cache), [0; 32]),
        }
    }

    /// Returns the frames that follow from `frame` without a timer.
    pub fn handle_frame(&mut self, frame: GatewayLinkFrame) -> Vec<NodeLinkFrame> {
        let mut output = SessionOutput::default();
        self.session.handle_frame(frame, &mut output);
        loop {
            for request in output.requests.drain(..) {
                self.handle_input(Input::Gateway(GatewayId(0), request));
            }
            self.node.flush(self.now).expect("no input stops a node");
            while let Some(action) = self.node.poll_action() {
                if let Action::Gateway(_, mut event) = action {
                    (self.edit_event)(&mut event);
                    let mut frames = FrameBuffer::default();
                    self.session.handle_event(event, &mut output, &mut frames);
                    for message in frames.take_messages() {
                        let frame = sorrel_wire::codec::decode(&message);
                        output.frames.push(frame.expect("an event is one frame"));
                    }
                }
            }
            if output.requests.is_empty() && self.node.poll_timeout() > self.now {
                return output.frames;
            }
        }
    }

    pub fn handle_input(&mut self, input: Input) {
        (self.node.handle_input(self.now, input)).expect("no input stops a node");
    }
}
