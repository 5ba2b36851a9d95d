//! The parameters of a simulated cluster.

use std::time::Duration;

use sorrel_gateway::{Aperture, GatewayConfig, Limits, Timeouts};
use sorrel_relay::message::{DiskHistory, PartnerSet, PeerMessage};
use sorrel_relay::{ClusterConfig, ControlConfig, MemberConfig, NodeOptions, StartClause};
use sorrel_store::{DigestKey, LogPosition, ShardLayout, StoreConfig, StoreOptions};
use sorrel_wire::frame::{GatewayFrame, NodeId};
use sorrel_wire::relay_key::SignedRelayKey;

use super::gateway::Route;

const DIGEST_KEY: DigestKey = DigestKey([3; 16]);

/// Sees every message between two nodes before it is sent. It may change the message, and returns
/// false to drop it. Tests use it to stage races, and to show that the checks can fail.
pub type MessageFilter = fn(from: NodeId, to: NodeId, message: &mut PeerMessage) -> bool;

/// Like [`MessageFilter`], for the frames that a gateway writes to its clients.
pub type FrameFilter = fn(frame: &mut GatewayFrame) -> bool;

/// A part of the start rule that is left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartDefect {
    /// The nodes omit this clause.
    Clause(StartClause),
    /// A vote counts beside any other.
    VoteIgnoresPartners,
    /// It counts beside a vote of any process of its partners.
    VoteIgnoresProcesses,
    /// So does the seal of a majority read.
    SealIgnoresPartners,
    /// A witness without an entry counts as one with the lowest.
    MissingEntryCounts,
    /// A process writes its runtime file only once.
    StaleRuntimeFile,
    /// A start without the runtime file trusts its disk, as with `disks_are_never_restored`.
    UnprovenDiskVotes,
}

/// The shape and limits of a [`Cluster`](super::Cluster).
#[derive(Debug, Clone, Copy)]
pub struct ClusterOptions {
    /// Determines every random choice.
    pub seed: u64,
    /// Founding nodes. Their IDs count from 0.
    pub node_count: u32,
    /// Replicas per shard.
    pub replica_count: usize,
    /// A power of two.
    pub shard_count: u32,
    /// The number of nodes that a pod aims for.
    pub pod_size: usize,
    /// Gateways that follow the node list. Each node also has one that lists only that node.
    pub gateway_count: u32,
    /// The limits of each gateway.
    pub gateway_limits: Limits,
    /// The timeouts of each gateway.
    pub gateway_timeouts: Timeouts,
    /// Mailboxes that the synthetic clients start with.
    pub mailbox_count: usize,
    /// Most live cells in one mailbox.
    pub mailbox_quota_cells: u64,
    /// Most live cells on one node.
    pub capacity_cells: Option<u64>,
    /// The rate limit of repair and of shard moves.
    pub repair_cells_per_s: u64,
    /// Least lifetime of a tombstone.
    pub tombstone_retention: Duration,
    /// Heartbeats carry no log positions and gateways get no stamps, so nothing exposes a rollback, and the
    /// start rule alone must make it safe.
    pub hides_log_positions: bool,
    /// A deliberate defect of the start rule, which the checks must report.
    pub start_defect: Option<StartDefect>,
    /// The parameters of the planner.
    pub control: ControlConfig,
    /// The limits of each store.
    pub store_options: StoreOptions,
    /// The filter that is installed at the start.
    pub message_filter: Option<MessageFilter>,
    /// The same for the gateways.
    pub frame_filter: Option<FrameFilter>,
    /// Print faults, map changes and client requests.
    pub is_tracing: bool,
}

impl Default for ClusterOptions {
    /// Three nodes and one shard, with store limits that a few hundred cells reach, so that short
    /// runs include checkpoints and merges.
    fn default() -> Self {
        Self {
            seed: 0,
            node_count: 3,
            replica_count: 3,
            shard_count: 1,
            pod_size: 32,
            gateway_count: 1,
            gateway_limits: Limits::default(),
            gateway_timeouts: Timeouts::default(),
            mailbox_count: 4,
            mailbox_quota_cells: 1 << 16,
            capacity_cells: None,
            repair_cells_per_s: 1 << 15,
            tombstone_retention: Duration::from_secs(5),
            hides_log_positions: false,
            start_defect: None,
            control: ControlConfig::default(),
            store_options: StoreOptions {
                memory_tier_bytes: 512 << 10,
                log_bytes: 512 << 10,
                checkpoint_interval: Duration::from_secs(4),
                merge_interval: Duration::from_secs(10),
                slice_bytes: 128 << 10,
                ..StoreOptions::default()
            },
            message_filter: None,
            frame_filter: None,
            is_tracing: false,
        }
    }
}

impl ClusterOptions {
    pub(super) fn get_layout(&self) -> ShardLayout {
        (self.shard_count.try_into()).expect("shard_count is a power of two")
    }

    pub(super) fn build_cluster_config(&self) -> ClusterConfig {
        ClusterConfig {
            replication_factor: self.replica_count,
            shard_count: self.get_layout(),
            pod_size: self.pod_size,
            ..ClusterConfig::new((0..self.node_count).map(NodeId).map(build_member).collect())
        }
    }

    /// The router reads no address and no file.
    pub(super) fn build_gateway_config(
        &self,
        route: Route,
        relay_key: SignedRelayKey,
    ) -> GatewayConfig {
        let aperture = match route {
            Route::Gateway(gateway_index) => Aperture {
                gateway_index,
                gateway_count: self
                    .gateway_count
                    .try_into()
                    .expect("gateway_count is positive"),
                ..Aperture::default()
            },
            Route::Node(_) => Aperture::default(),
        };
        GatewayConfig {
            gateway_id: None,
            listen_address: ([0; 4], 0).into(),
            metrics_address: ([0; 4], 0).into(),
            credentials_file: Default::default(),
            access_tokens: vec![sorrel_net::AccessToken::generate()],
            relay_key,
            verifying_key: None,
            notifier_address: None,
            worker_threads: None,
            proxy_protocol: false,
            credits_file: None,
            credit_policy: None,
            fallback_nodes: Vec::new(),
            revoked_token_digests: Default::default(),
            web: None,
            web_acceptor: Default::default(),
            exempt_networks: Vec::new(),
            aperture,
            limits: self.gateway_limits,
            timeouts: self.gateway_timeouts,
            nodes: Vec::new(),
        }
    }

    /// Applies `hides_log_positions` and `start_defect` to a message between nodes.
    pub(super) fn edit_message(&self, message: &mut PeerMessage) {
        match (message, self.start_defect) {
            (PeerMessage::Heartbeat(heartbeat), defect) => {
                if self.hides_log_positions {
                    heartbeat.history.position = LogPosition(0);
                }
                if defect == Some(StartDefect::MissingEntryCounts) {
                    heartbeat.witnessed_generation.get_or_insert_default();
                }
            }
            (PeerMessage::Vote { partners, .. }, Some(StartDefect::VoteIgnoresPartners)) => {
                *partners = PartnerSet::ALL;
            }
            // The tags would hide the omission of the delay, which covers two processes with one tag.
            (
                PeerMessage::Vote { partners, .. },
                Some(
                    StartDefect::VoteIgnoresProcesses
                    | StartDefect::Clause(StartClause::PullAwaitsVoteExpiry),
                ),
            ) => partners.process_tags = Default::default(),
            (PeerMessage::SyncResponse(response), Some(StartDefect::SealIgnoresPartners)) => {
                if let Some(state) = &mut response.mailbox {
                    state.partners = PartnerSet::ALL;
                }
            }
            _ => {}
        }
    }

    pub(super) fn build_store_config(&self) -> StoreConfig {
        StoreConfig {
            layout: self.get_layout(),
            digest_key: DIGEST_KEY,
        }
    }

    pub(super) fn build_node_options(
        &self,
        node_id: NodeId,
        runtime_record: Option<DiskHistory>,
    ) -> NodeOptions {
        NodeOptions {
            node_id,
            runtime_record,
            durable_record: None,
            birth_times: Default::default(),
            noted_loss_number: 0,
            disks_are_never_restored: self.start_defect == Some(StartDefect::UnprovenDiskVotes),
            omitted_clause: match self.start_defect {
                Some(StartDefect::Clause(clause)) => Some(clause),
                _ => None,
            },
            // The simulator orders the changes of the map itself.
            requires_control_group: false,
            digest_key: DIGEST_KEY,
            mailbox_quota_cells: self.mailbox_quota_cells,
            capacity_cells: self.capacity_cells,
            repair_cells_per_s: self.repair_cells_per_s,
            move_cells_per_s: self.repair_cells_per_s,
            scrub_cells_per_s: 640,
            tombstone_retention: self.tombstone_retention,
        }
    }
}

pub(super) fn build_member(node_id: NodeId) -> MemberConfig {
    MemberConfig {
        node_id,
        address: format!("node{}:1", node_id.0),
        zone: String::new(),
    }
}
