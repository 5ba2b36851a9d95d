//! The inputs and outputs of a [`Node`](super::Node).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_store::{DigestKey, LogPosition, MergeStatus, ShardId};
use sorrel_wire::frame::{Failure, NodeId, Tag};
use sorrel_wire::mailbox::{Ack, Push, WriteResponse};
use sorrel_wire::{MailboxId, ReadPosition, WriteKey};

use super::timings::{RecentLatencies, WriteTimings};
use crate::map::{ClusterMap, Incarnation, MapChange, MapVersion};
use crate::message::{DiskHistory, MailboxWrite, PeerMessage, PositionStamp, SpaceLevel};

/// The parameters of a node.
#[derive(Debug, Clone, Copy)]
pub struct NodeOptions {
    /// This node.
    pub node_id: NodeId,
    /// The last [`Action::SaveRuntimeRecord`] of an earlier process, unless the machine has rebooted since.
    pub runtime_record: Option<DiskHistory>,
    /// That record or an earlier one, from a file that survives a reboot. It can only expose a rollback.
    pub durable_record: Option<DiskHistory>,
    /// They expose a store that has been copied.
    pub birth_times: BirthTimes,
    /// The highest loss number that was saved with these records, or 0.
    pub noted_loss_number: u32,
    /// Every start is handled as after [`Input::NotRestored`].
    pub disks_are_never_restored: bool,
    /// A deliberate defect, with which the simulator shows that its checks can fail. No setting leads here.
    pub omitted_clause: Option<StartClause>,
    /// The node votes in no shard until its map names a control group. The configured first map may
    /// describe a cluster that is running elsewhere.
    pub requires_control_group: bool,
    /// The key of the store's digests.
    pub digest_key: DigestKey,
    /// Most live cells in one mailbox.
    pub mailbox_quota_cells: u64,
    /// Most live cells on this node, besides the limit of its disk.
    pub capacity_cells: Option<u64>,
    /// Cells per second that repair and joins may fetch.
    pub repair_cells_per_s: u64,
    /// Cells per second that shard moves may copy, if that is less.
    pub move_cells_per_s: u64,
    /// Cells per second that the scrub verifies.
    pub scrub_cells_per_s: u64,
    /// Least lifetime of a tombstone.
    pub tombstone_retention: Duration,
}

/// When the node's files were created, in any unit, if their file systems record that. No copy keeps it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BirthTimes {
    /// Of the store's log.
    pub store: Option<u64>,
    /// Of the file with [`NodeOptions::durable_record`].
    pub durable_file: Option<u64>,
}

/// A clause of the start rule that no change of a message can remove.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartClause {
    /// A new partner or epoch needs a new generation.
    AdditionNeedsGeneration,
    /// A start without the runtime file needs more than half of the witnesses.
    UnprovenStartNeedsMajority,
    /// After a clean stop with a tie breaker, half are enough only if they include it.
    HalfNeedsTieBreaker,
    /// If a witness has a higher generation than the disk, the node pulls from all holders.
    HigherGenerationNeedsAllHolders,
    /// It does so too if a partner has left the shard.
    DepartedPartnerNeedsAllHolders,
    /// Its pulls wait until the votes of the previous process have expired.
    PullAwaitsVoteExpiry,
    /// A clean stop keeps the pulls that the node has not made yet.
    StopKeepsStartPulls,
    /// Both ends of a join first store a generation with its epoch.
    JoinNeedsGeneration,
}

impl NodeOptions {
    pub(super) fn applies(&self, clause: StartClause) -> bool {
        self.omitted_clause != Some(clause)
    }
}

/// Names a link from a gateway. The driver chooses it below 2^63 and never reuses it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GatewayId(pub u64);

pub(super) type SubscriptionId = (GatewayId, Tag);

/// An event that a node reacts to.
#[derive(Debug)]
pub enum Input {
    /// A request that a [`GatewaySession`](crate::GatewaySession) has opened.
    Gateway(GatewayId, GatewayRequest),
    /// The link has ended, and its subscriptions with it.
    GatewayClosed(GatewayId),
    /// A link to the peer is open, whichever side dialed. Earlier messages may be lost.
    PeerConnected(NodeId),
    /// The link to the peer has ended, or [`Action::Connect`] has failed.
    PeerDisconnected(NodeId),
    /// A message from a peer.
    Peer(NodeId, PeerMessage),
    /// A committed map from the control plane. Ignored unless it is newer than the node's.
    Map(Arc<ClusterMap>),
    /// An operator states that this disk was not restored, so the node skips the waits that guard
    /// against that.
    NotRestored,
    /// An operator has changed the rates. This replaces any earlier change.
    Rates(RateOverrides),
}

/// Rates that replace those of the [`NodeOptions`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RateOverrides {
    /// See [`NodeOptions::repair_cells_per_s`].
    pub repair_cells_per_s: Option<u64>,
    /// See [`NodeOptions::move_cells_per_s`].
    pub move_cells_per_s: Option<u64>,
}

/// Names the state of the node's member of the control group at a clean stop. The node only stores it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStamp(pub [u64; 3]);

/// Work for the driver.
#[derive(Debug)]
pub enum Action {
    /// Pass the event to that link's [`GatewaySession`](crate::GatewaySession), in order.
    Gateway(GatewayId, GatewayEvent),
    /// Send the message, or drop it if the link is closed or its queue is full.
    Send(NodeId, PeerMessage),
    /// Dial the peer at this address, and report `PeerConnected` or `PeerDisconnected`.
    Connect(NodeId, String),
    /// Close the link to the peer, which has stopped answering. Report nothing.
    Disconnect(NodeId),
    /// Submit the change to the control plane. It may be dropped: the node repeats it every second
    /// until its map shows the effect.
    Propose(MapChange),
    /// Before any later action, keep this for [`NodeOptions::runtime_record`] where it survives the
    /// process, but neither a reboot nor a restore. Stop the node if that fails. The second value is for
    /// [`NodeOptions::noted_loss_number`].
    SaveRuntimeRecord(DiskHistory, u32),
    /// Before any later action, record that the node has served under this map. It is emitted once, before
    /// the process's first vote, or at the start if the disk has voted under a release without that record.
    RecordService(Arc<ClusterMap>),
}

/// A request from a gateway, opened and authorized.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayRequest {
    /// Answered by one `Response` or `Failure`.
    Write(Tag, MailboxWrite),
    /// Opens a subscription.
    Subscribe(Tag, MailboxSubscription),
    /// An ack on a subscription.
    Ack(Tag, Ack),
    /// Ends a subscription.
    Unsubscribe(Tag),
    /// This many pushed cells have left the queue between the node and the link.
    PushesSent(usize),
    /// Answered by `Pong`.
    Ping,
    /// Opens an [ordered subscription](sorrel_wire::ReadAuthorization::OrderedProof).
    SubscribeInOrder(Tag, MailboxSubscription, ReadPosition),
    /// The last [`GatewayEvent::Stamp`] of any node.
    Stamp(Box<PositionStamp>),
}

impl GatewayRequest {
    /// Returns the request that opens a subscription, which is ordered if it has a `position`.
    pub fn from_subscription(
        tag: Tag,
        request: MailboxSubscription,
        position: Option<ReadPosition>,
    ) -> Self {
        match position {
            Some(position) => Self::SubscribeInOrder(tag, request, position),
            None => Self::Subscribe(tag, request),
        }
    }

    /// Returns the start of an ordered subscription, and `None` for any other request.
    pub fn get_position(&self) -> Option<ReadPosition> {
        match self {
            Self::SubscribeInOrder(.., position) => Some(*position),
            _ => None,
        }
    }
}

/// An authorized request for a subscription.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxSubscription {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// Tells which cells have priority. It stays in memory.
    pub write_key: WriteKey,
    /// The initial credit.
    pub credit_cells: u32,
    /// Each replica of the majority read is sealed first.
    pub should_seal: bool,
}

/// An answer for a gateway, not yet sealed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayEvent {
    /// Ends a write.
    Response(Tag, WriteResponse),
    /// Continues a subscription.
    Push(Tag, Push),
    /// Ends a write or a subscription.
    Failure(Tag, Failure),
    /// Declines a subscription and names the replicas to try, or declines a write and names none.
    Redirect(Tag, Vec<NodeId>),
    /// Answers a `Ping`.
    Pong,
    /// The node is behind with its peer links, so others answer sooner.
    Lagging,
    /// For the gateway to keep. It precedes a `Pong`.
    Stamp(Box<PositionStamp>),
}

/// Aggregates that describe a node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The version of its map.
    pub map_version: MapVersion,
    /// The incarnation on its disk.
    pub incarnation: Incarnation,
    /// The last durable change of its cells or its map.
    pub log_position: LogPosition,
    /// Shards of which it is a replica.
    pub shard_count: usize,
    /// Those in which it votes.
    pub voting_shard_count: usize,
    /// Those in which it votes, and has pulled from every other replica since that one became
    /// reachable.
    pub synced_shard_count: usize,
    /// Shards that it is copying or joining.
    pub incoming_shard_count: usize,
    /// Neighbors without a recent heartbeat or in a crash loop, each with the duration of its silence.
    pub silent_peers: Vec<(NodeId, Duration)>,
    /// The witnesses that have not recorded this start, while that keeps the node from voting.
    pub awaited_witnesses: Vec<NodeId>,
    /// The holders that it has yet to pull from after a start that may have followed a restore, and the
    /// silent nodes without which it cannot join a shard or serve a join.
    pub awaited_replicas: Vec<NodeId>,
    /// [`Input::NotRestored`] would end these waits.
    pub can_skip_wait: bool,
    /// How full it is.
    pub space_level: SpaceLevel,
    /// The used share of its disk or of its capacity, whichever is larger. It determines `space_level`.
    pub used_percent: u8,
    /// Live cells.
    pub cell_count: u64,
    /// Mailboxes with live cells.
    pub mailbox_count: u64,
    /// Tombstones that have not expired.
    pub tombstone_count: u64,
    /// Slots, and mailboxes with a seal or a token. They are permanent.
    pub record_count: u64,
    /// Bytes in the store's files.
    pub disk_bytes: u64,
    /// Bytes that the store may still allocate.
    pub available_bytes: u64,
    /// Open subscriptions.
    pub subscription_count: usize,
    /// Subscriptions that it passes on to other pods.
    pub forwarded_subscription_count: usize,
    /// Open links to other nodes, apart from control links.
    pub peer_link_count: usize,
    /// Totals since the process started.
    pub counters: Counters,
    /// The driver sets them.
    pub latencies: RecentLatencies,
    /// The nodes that its disk names as partners in any shard. For its metrics only.
    #[serde(skip)]
    pub partner_count: usize,
    /// That of the clean stop before this start, once it is certain that no other start has followed that
    /// stop. For this process only.
    #[serde(skip)]
    pub confirmed_control_stamp: Option<ControlStamp>,
    /// For this node's metrics only.
    #[serde(skip)]
    pub merges: MergeStatus,
    /// For this node's metrics only.
    #[serde(skip)]
    pub write_timings: WriteTimings,
    /// For this node's metrics only.
    #[serde(skip)]
    pub queues: QueueStatuses,
    /// The shards in which it forms a majority with its live partners.
    pub serving_shard_count: usize,
    /// Its map lists it, and has been compared with a peer's if it has no shard to vote in. For this
    /// process only.
    #[serde(skip)]
    pub is_confirmed_member: bool,
    /// A read hangs, or the driver has found that writes do not become durable in time. For this process only.
    #[serde(skip)]
    pub is_disk_stalled: bool,
    /// For the planner.
    pub details: StatusDetails,
}

/// The work that waits on a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct QueueStatuses {
    /// Requests and answers of pulls that wait for its thread.
    pub postponed_steps: QueueStatus,
    /// Its requests to peers whose answers it has not handled.
    pub pull_requests: QueueStatus,
    /// Pulls that wait until fewer of those are open.
    pub waiting_pull_count: usize,
    /// Writes that it coordinates.
    pub pending_write_count: usize,
    /// Answers that wait for an fsync. The age counts from when the oldest became the first.
    pub deferred_answers: QueueStatus,
    /// The same for work that waits for a read.
    pub cold_reads: QueueStatus,
}

/// One queue of a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct QueueStatus {
    /// The number of entries.
    pub length: usize,
    /// How long the oldest has waited.
    pub max_age: Duration,
}

/// What the planner needs to know about a node besides its [`NodeStatus`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusDetails {
    /// Most live cells on it, besides the limit of its disk.
    pub capacity_cells: Option<u64>,
    /// The live cells of each shard that it holds or retains, without those of a running import.
    pub shard_cell_counts: BTreeMap<ShardId, u64>,
    /// The time since each of its copies and joins last made progress, if it has in this process.
    pub transfer_idle_times: BTreeMap<ShardId, Duration>,
    /// Those of [`NodeStatus::silent_peers`] that it has heard steadily before. The silence of the
    /// others may have begun earlier than it reports.
    pub measured_silence_ids: Vec<NodeId>,
}

impl NodeStatus {
    /// Returns whether the node does its part in every shard that the cluster has assigned to it.
    pub fn is_healthy(&self) -> bool {
        self.is_confirmed_member
            && !self.is_disk_stalled
            && self.serving_shard_count == self.shard_count
    }

    /// Records that no vote of the node arrives in time.
    pub fn mark_disk_stalled(&mut self) {
        self.is_disk_stalled = true;
        self.voting_shard_count = 0;
        self.serving_shard_count = 0;
        self.synced_shard_count = 0;
    }
}

/// Totals since the process started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Updates that this node coordinated and confirmed.
    pub confirmed_updates: u64,
    /// Updates that this node coordinated and refused.
    pub refused_updates: u64,
    /// Probes and reads of markers that this node coordinated and answered.
    pub answered_probes: u64,
    /// Writes that this node coordinated and answered with `Sealed`, seals included.
    pub sealed_writes: u64,
    /// Claims and reads of slots that this node coordinated and answered.
    pub answered_slot_requests: u64,
    /// Writes that timed out or were shed.
    pub failed_writes: u64,
    /// Writes that this node passed on toward another pod.
    pub forwarded_writes: u64,
    /// Attempts of such writes that went through a third node.
    pub detoured_writes: u64,
    /// Messages sent to other nodes.
    pub peer_messages: u64,
    /// Those that were heartbeats, maps or pings.
    pub control_messages: u64,
    /// Their encoded size.
    pub control_bytes: u64,
    /// Cells that became live here.
    pub inserted_cells: u64,
    /// Appended cells that were already stored or removed here, and so were not stored again.
    pub duplicate_cells: u64,
    /// Live cells that were acked or released here.
    pub removed_cells: u64,
    /// Cells pushed to subscribers.
    pub pushed_cells: u64,
    /// Cells fetched by anti-entropy or for a subscription.
    pub repaired_cells: u64,
    /// Cells fetched for a move or a join.
    pub transferred_cells: u64,
    /// Records that a pull has changed here.
    pub merged_records: u64,
    /// Periods of 100 ms in most of which inputs waited for the node.
    pub saturated_ticks: u64,
    /// Cells that the scrub has verified.
    pub scrubbed_cells: u64,
    /// Operations that waited for a reader thread because they missed the page cache.
    pub cold_reads: u64,
    /// Such operations that were dropped because too many were waiting.
    pub shed_cold_reads: u64,
    /// Cells that failed their checksum.
    pub corrupt_cells: u64,
    /// Incarnations drawn because the disk was empty or had lost data. For this node's metrics only.
    #[serde(skip)]
    pub rejoins: u64,
    /// Requests under a later relay key than the node has. The driver sets it, for this process only.
    #[serde(skip)]
    pub later_key_requests: u64,
    /// Periods of 100 ms in which this node was far behind its peers. For its metrics only.
    #[serde(skip)]
    pub lagging_ticks: u64,
    /// Subscriptions that it ended for that reason. For its metrics only.
    #[serde(skip)]
    pub shed_subscriptions: u64,
    /// Failed reads and checksums of any part of its store. For its metrics only.
    #[serde(skip)]
    pub storage_faults: u64,
    /// Requests and responses of pulls that it has handled. For its metrics only.
    #[serde(skip)]
    pub comparisons: u64,
    /// Index entries that it has visited for them. For its metrics only.
    #[serde(skip)]
    pub listed_cells: u64,
    /// Its pulls that were complete. For its metrics only.
    #[serde(skip)]
    pub completed_pulls: u64,
    /// Those that failed or ran out of space while they were needed. For its metrics only.
    #[serde(skip)]
    pub failed_pulls: u64,
    /// Its requests of pulls that were lost, or whose answers were. For its metrics only.
    #[serde(skip)]
    pub lost_requests: u64,
    /// Requests and answers of pulls that it has dropped from a full queue. For its metrics only.
    #[serde(skip)]
    pub dropped_steps: u64,
    /// Those that it has dropped because their pull or link had ended. For its metrics only.
    #[serde(skip)]
    pub cancelled_steps: u64,
    /// Writes for which its store was too busy. For its metrics only.
    #[serde(skip)]
    pub busy_votes: u64,
    /// Acks for which its store was too busy or full. For its metrics only.
    #[serde(skip)]
    pub dropped_acks: u64,
    /// Messages that the driver has dropped for a full link, and sets. For its metrics only.
    #[serde(skip)]
    pub dropped_peer_messages: u64,
}
