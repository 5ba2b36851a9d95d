//! Messages between relay nodes. The protocol tolerates their loss, duplication and reordering.

mod replica_set;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;
use sorrel_store::{
    CellKey, EntryState, LogPosition, MailboxRange, Record, ShardId, ShardPage, Summary,
};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::{
    MAX_BATCH_CELLS, MAX_BATCH_IDS, MAX_READER_TOKENS, RefusalReason, TokenUpdate,
};
use sorrel_wire::slot::SlotValue;
use sorrel_wire::{Cell, CellId, MailboxId, ReaderToken};

pub use self::replica_set::{PartnerSet, PartnerSets, ProcessTag, ReplicaSet};
use crate::map::{Epoch, History, Incarnation, MapDelta, MapSettings, MapVersion};
use crate::{GatewayEvent, GatewayRequest};

/// A vote counts only if it arrives within this time of the first request for it, so that a restarted
/// voter can wait until those of its previous process are void.
pub const VOTE_LIFETIME: Duration = Duration::from_secs(2);

/// One frame on a link between two nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Sent when a link opens, and periodically between neighbors.
    Heartbeat(Box<Heartbeat>),
    /// Brings the receiver's cluster map up to date.
    Map(Box<MapDelta>, MapSettings),
    /// From a coordinator to a replica.
    Write {
        /// Echoed in the vote.
        request_id: RequestId,
        /// The epoch of the mailbox's shard at the coordinator.
        epoch: Epoch,
        /// The request.
        #[serde(deserialize_with = "deserialize_arc")]
        write: Arc<MailboxWrite>,
    },
    /// Answers a `Write`.
    Vote {
        /// From the request.
        request_id: RequestId,
        /// From the request.
        epoch: Epoch,
        /// The answer.
        vote: Vote,
        /// It counts only toward a majority of these replicas.
        partners: PartnerSet,
    },
    /// Replicates an ack. It has no answer, and no epoch because a tombstone is valid in any.
    Remove(#[serde(deserialize_with = "deserialize_arc")] Arc<Removal>),
    /// One step of a pull from another holder of a shard.
    SyncRequest(Box<SyncRequest>),
    /// Answers a `SyncRequest`.
    SyncResponse(Box<SyncResponse>),
    /// Part of a tunnel, through which a node passes requests for another pod.
    Tunnel(Box<TunnelMessage>),
    /// Asks for the complete map, because a `Map` did not continue the history of the sender's.
    MapRequest,
    /// The first message on a link: the history of the sender's map.
    History(Option<History>),
    /// Measures the backlog of a busy link.
    Probe(LinkProbe),
    /// Returns a probe, with the backlog of the node that has answered it.
    Echo(LinkProbe, Duration),
    /// From a former holder of a shard to a replica. A `SyncResponse` with [`SyncAnswer::Equal`] says that
    /// the replica durably has every offered cell, or its tombstone.
    Offer(ShardOffer),
    /// Asks which of the sender's late `SyncRequest`s the receiver will not answer.
    RequestCheck(Box<RequestCheck>),
    /// Answers the `RequestCheck` with this ID. It follows every answer that its sender has given to these
    /// requests.
    LostRequests(RequestId, Vec<RequestId>),
    /// A stamp of the receiver, which a gateway has kept.
    Stamp(Box<PositionStamp>),
}

/// See [`PeerMessage::RequestCheck`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCheck {
    /// Echoed in the answer.
    pub check_id: RequestId,
    /// The requests that the sender waits for.
    pub late_ids: Vec<RequestId>,
    /// Those whose pull has ended. The receiver drops them.
    pub cancelled_ids: Vec<RequestId>,
}

/// Asks a replica to pull a shard, which the sender then deletes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOffer {
    /// Echoed in the response.
    pub request_id: RequestId,
    /// The shard.
    pub shard: ShardId,
    /// Its epoch at the sender.
    pub epoch: Epoch,
    /// Only a replica that knows of a possible loss in the shard needs to pull.
    pub is_conditional: bool,
}

/// The state of a node when it probed a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkProbe {
    /// On its own clock.
    pub sent_at: Duration,
    /// How long messages waited on most of its links.
    pub backlog: Duration,
    /// The writes that it had sent on this link.
    pub write_count: u64,
}

/// The effect of an ack, which a replica applies entirely or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// The acked cells. Those of two small blobs need no allocation.
    pub cell_ids: SmallVec<[CellId; 6]>,
    /// The ack's token.
    pub token_update: TokenUpdate,
}

/// One message of a tunnel. The node that opens it acts as a gateway of the other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TunnelMessage {
    /// From the node that opened it. The first replaces that node's previous tunnel.
    Request {
        /// The tunnel, and the position in it.
        header: TunnelHeader,
        /// The receiver is to pass this write on to the pod of its shard.
        is_detour: bool,
        /// The request.
        request: GatewayRequest,
    },
    /// To the node that opened it.
    Event {
        /// The tunnel, and the position in it.
        header: TunnelHeader,
        /// An answer or a push.
        event: GatewayEvent,
    },
    /// To the node that opened it: the tunnel has ended, because a request was lost.
    Reset(RequestId),
}

/// Lets the receiver detect a lost message, which would otherwise be a lost push.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelHeader {
    /// Chosen by the node that opens the tunnel.
    pub tunnel_id: RequestId,
    /// Counts the messages of one direction from 0.
    pub sequence: u64,
}

/// Counts from a random origin, so that an answer to a previous process matches nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(#[serde(with = "sorrel_wire::byte_array::word")] pub u64);

/// The state of the sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The version of its cluster map.
    pub map_version: MapVersion,
    /// Its disk history.
    pub history: DiskHistory,
    /// Its log position when the process started.
    pub start_position: LogPosition,
    /// The furthest history that it has seen from the receiver.
    pub observed_history: Option<DiskHistory>,
    /// It has had a recent heartbeat from the receiver, so the link works in both directions.
    pub is_receiving: bool,
    /// How full it is.
    pub space_level: SpaceLevel,
    /// Its live cells and records in the shards of which both nodes are replicas.
    pub shared_summary: Summary,
    /// The same for each of these shards, in order, if they have changed since its last heartbeat.
    pub shard_summaries: Vec<Summary>,
    /// Those of these shards in which it does not vote, or all while its disk is stalled. Ascending.
    pub abstained_shards: Vec<ShardId>,
    /// Its generation, for the receiver to store. `None` until it knows that it has no higher one.
    pub generation: Option<Generation>,
    /// The highest generation of the receiver that it has stored durably.
    pub witnessed_generation: Option<Generation>,
    /// It waits for the receiver's `witnessed_generation`.
    pub is_request: bool,
}

/// A period in which a node only drops partners. Its witnesses store each one before its disk does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// The node's map when it began. A witness has that map or a later one.
    pub map_version: MapVersion,
    /// Increases with each generation.
    pub number: u64,
}

/// How far a node's disk has advanced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHistory {
    /// The incarnation on that disk.
    pub incarnation: Incarnation,
    /// Random for each process.
    pub boot_id: u64,
    /// A durable log position.
    pub position: LogPosition,
}

/// A node's disk history, which gateways keep in sealed form.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionStamp {
    /// The node that it describes.
    pub node_id: NodeId,
    /// That of the node's map. In another, the same incarnation names another disk.
    pub map_history: Option<History>,
    /// That map's version.
    pub map_version: MapVersion,
    /// That map's highest loss number, or 0.
    pub loss_number: u32,
    /// As in the node's heartbeats.
    pub disk_history: DiskHistory,
}

/// The start of one process on a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStart {
    /// As in [`DiskHistory`].
    pub boot_id: u64,
    /// Where the log ended.
    pub position: LogPosition,
}

/// How full a node is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpaceLevel {
    /// Only the mailbox quota applies.
    #[default]
    Normal,
    /// Only nearly empty mailboxes grow, and no shard moves here.
    AboveWatermark,
    /// Only almost entirely empty mailboxes grow, and repair pauses.
    Critical,
    /// No mailbox grows.
    Full,
}

/// An authorized write request, without its keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxWrite {
    /// The mailbox or slot.
    pub mailbox_id: MailboxId,
    /// What to do in it.
    pub operation: Operation,
}

/// The cells of a write. Most have one, which then needs no allocation of its own.
pub type CellList = SmallVec<[Cell; 1]>;

/// The operation of a [`MailboxWrite`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Stores and removes cells atomically.
    Update {
        /// Cells to store.
        append: CellList,
        /// Cells to remove.
        remove: Vec<CellId>,
    },
    /// Asks for the durable state of cells.
    Probe(Vec<CellId>),
    /// An `Update` with the higher limit of a reserved write.
    ReservedUpdate {
        /// Cells to store.
        append: CellList,
        /// Cells to remove.
        remove: Vec<CellId>,
    },
    /// Seals the mailbox.
    Seal,
    /// Changes the mailbox's tokens, unless it is sealed.
    AddToken(TokenUpdate),
    /// A request to a slot, or one phase of it.
    Slot(SlotOperation),
    /// Stores cells and changes the mailbox's markers atomically.
    MarkedAppend {
        /// Cells to store.
        append: CellList,
        /// The change of the markers.
        marker: TokenUpdate,
        /// It has the limit of a reserved write.
        is_reserved: bool,
    },
    /// Asks for the mailbox's markers.
    ReadMarkers {
        /// Seals the mailbox first.
        should_seal: bool,
    },
    /// Asks for the durable state of cells and for the presence of a reader's token, despite a seal.
    Inspect(Vec<CellId>),
}

/// A device asks a coordinator for `Claim` or `Read`, which asks the replicas for the others or `Read`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotOperation {
    /// Proposes a value.
    Claim(SlotValue),
    /// Asks for the value. A replica stores nothing for it.
    Read,
    /// Asks for a promise to reject lower ballots.
    Prepare(Ballot),
    /// Proposes a value, after a majority has promised the ballot.
    Accept(Ballot, SlotValue),
    /// Announces the value that a majority has accepted.
    Commit(SlotValue),
}

/// Orders the rounds of one slot, as a big-endian number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot(pub [u8; 16]);

/// A replica's durable answer to a [`SlotOperation`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotVote {
    /// The operation is applied. For `Read` and `Prepare` it has the last accepted proposal.
    Granted(Option<(Ballot, SlotValue)>),
    /// The replica has promised this higher ballot.
    Rejected(Ballot),
    /// The slot is decided.
    Chosen(SlotValue),
}

/// A replica's answer to a [`MailboxWrite`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// The update is durable.
    Stored {
        /// The mailbox or a replica is close to its limit.
        is_under_pressure: bool,
    },
    /// The update exceeds a limit, and was not applied.
    Refused(RefusalReason),
    /// The durable state of each probed cell.
    Probed(Vec<EntryState>),
    /// The replica's disk is behind. Retry shortly.
    Busy,
    /// The replica has another epoch, is joining, or has damage. Retry shortly.
    Abstained,
    /// The replica has a durable seal, and has applied nothing else of the request.
    Sealed,
    /// Answers [`Operation::Slot`].
    Slot(Box<SlotVote>),
    /// `Stored`, for [`Operation::MarkedAppend`].
    Marked {
        /// As in `Stored`.
        is_under_pressure: bool,
        /// The replica's markers, apart from the request's own.
        markers: Vec<ReaderToken>,
    },
    /// Answers [`Operation::ReadMarkers`], once they and a requested seal are durable.
    Markers(Vec<ReaderToken>),
    /// Answers [`Operation::Inspect`].
    Inspected {
        /// The durable state of each cell.
        states: Vec<EntryState>,
        /// The replica has a reader's token, which each ack stores atomically with its removals.
        has_token: bool,
    },
    /// The replica has not caught up on the shard since its start, and has stored nothing.
    Waiting,
}

/// One step of a pull.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRequest {
    /// Echoed in the response.
    pub request_id: RequestId,
    /// The shard that the query is in.
    pub shard: ShardId,
    /// Its epoch at the requester.
    pub epoch: Epoch,
    /// The answer counts toward a quorum, so only a node that has caught up may give it.
    pub is_quorum_read: bool,
    /// A device or a replica's vote waits for the answer, so it is not limited to the share of repair.
    pub is_urgent: bool,
    /// The question.
    pub query: SyncQuery,
}

/// The answer to a [`SyncRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncResponse {
    /// From the request.
    pub request_id: RequestId,
    /// What the query asked for.
    pub answer: SyncAnswer,
    /// Present if the query is about one mailbox's cells, and was not rejected.
    pub mailbox: Option<MailboxState>,
}

/// What explains the absence of cells from a [`SyncAnswer`], as of that answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxState {
    /// The responder's record, or the default. It has the tokens of the acks that it has applied.
    pub record: Record,
    /// Changes whenever anything but an ack removes a live cell of the mailbox at the responder.
    pub release_count: u32,
    /// A seal counts only toward a majority of these replicas.
    pub partners: PartnerSet,
}

/// The question of a [`SyncRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncQuery {
    /// Compares a range of mailboxes with the requester's summary of its cells and records.
    Mailboxes(MailboxRange, Summary),
    /// Compares a range of one mailbox's cells with the requester's summary of it.
    Cells(MailboxId, CellRange, Summary),
    /// Settles the differences that a comparison found.
    Exchange {
        /// The mailbox.
        mailbox_id: MailboxId,
        /// Live at the responder and absent at the requester.
        fetch: Vec<CellId>,
        /// Live at the responder, with a tombstone at the requester.
        remove: Vec<CellId>,
        /// Live only at the requester, so the responder may have a tombstone.
        check: Vec<CellId>,
        /// The requester's record if `remove` has cells. The responder merges it before they go.
        record: Option<Record>,
    },
    /// Seals the mailbox, and then is like `Changes` without cells. The answer waits for the fsync.
    Seal(MailboxId, Summary),
    /// Asks for one page of a shard that the requester imports.
    Page(PageQuery),
    /// Continues a [`SyncAnswer::Missed`] at this mailbox.
    Missed(MailboxId),
    /// Compares a mailbox by its newest changes. The answer may also be that of `Cells` for all of it.
    Changes(ChangeQuery),
}

/// See [`SyncQuery::Changes`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeQuery {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// Of all its cells at the requester.
    pub summary: Summary,
    /// The least number of its own changes that the responder is to consider. With 0, a busy one may
    /// answer with only its summary.
    pub change_count: u16,
    /// The cells that have changed last at the requester.
    pub cell_ids: Vec<CellId>,
}

/// Asks for one page. A request that follows the last page is answered with [`SyncAnswer::Equal`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageQuery {
    /// Where the first page of this sequence of requests starts.
    pub first_key: CellKey,
    /// About the most that the page may hold.
    pub max_bytes: u32,
    /// The page starts where the answer to this request ends.
    pub previous_id: Option<RequestId>,
}

/// The cell IDs above `after`, up to and including `through`. `None` is unbounded.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRange {
    /// The exclusive lower bound.
    pub after: Option<CellId>,
    /// The inclusive upper bound.
    pub through: Option<CellId>,
}

/// The answer to a [`SyncQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncAnswer {
    /// The summaries match.
    Equal,
    /// The summaries of the equal parts of the mailbox range.
    MailboxRanges(Vec<Summary>),
    /// Every mailbox in the range that has cells or a record, with the summary of both.
    Mailboxes(Vec<(MailboxId, Summary)>),
    /// The summaries of consecutive parts of the cell range, each with its `through` bound. They
    /// may end before the range does.
    CellRanges(Vec<(Option<CellId>, Summary)>),
    /// Every live cell in the range, in ID order.
    CellIds(Vec<CellId>),
    /// The removals are durable.
    Exchanged {
        /// Those of `fetch` that are still live.
        cells: Vec<Cell>,
        /// Those of `check` that have a tombstone.
        removed: Vec<CellId>,
    },
    /// The responder has another epoch, has not caught up or is busy.
    Rejected,
    /// Answers `Page`. It may omit cells, so it is no evidence of absence.
    Page(ShardPage),
    /// Refuses a quorum read, because damage may have removed a write in the range from the responder.
    Damaged,
    /// Refuses any other comparison of mailboxes, because the responder is importing the shard and had
    /// nothing of it before.
    Importing,
    /// Changes that the requester may have missed, in answer to `Missed` or to the comparison of a whole
    /// shard. It may omit any, so the requester afterwards compares again.
    Missed(MissedPage),
    /// Answers `Changes`.
    Changes(ChangeAnswer),
}

/// The states of the query's cells, and of those that have changed last at the responder.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeAnswer {
    /// Of all cells of the mailbox at the responder.
    pub summary: Summary,
    /// Those that are live.
    pub live_ids: Vec<CellId>,
    /// Those that are absent or have a tombstone.
    pub other_ids: Vec<CellId>,
}

/// See [`SyncAnswer::Missed`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedPage {
    /// In ID order.
    pub mailboxes: Vec<MissedMailbox>,
    /// Where the next page starts. After the last mailbox it is the end of the shard, whose empty page has none.
    pub next_id: Option<MailboxId>,
}

/// Changes of one mailbox.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedMailbox {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// Of all its cells at the responder.
    pub summary: Summary,
    /// Its record has changed.
    pub has_new_record: bool,
    /// Cells that became live.
    pub appended_ids: Vec<CellId>,
    /// Cells that were removed.
    pub removed_ids: Vec<CellId>,
}

impl PeerMessage {
    /// Returns whether this is a message that also flows without any request of a device.
    pub fn is_control(&self) -> bool {
        match self {
            Self::Heartbeat(_) | Self::Map(..) | Self::MapRequest | Self::History(_) => true,
            Self::Probe(_) | Self::Echo(..) | Self::Stamp(_) => true,
            Self::Tunnel(message) => matches!(
                **message,
                TunnelMessage::Request {
                    request: GatewayRequest::Ping,
                    ..
                } | TunnelMessage::Event {
                    event: GatewayEvent::Pong,
                    ..
                }
            ),
            _ => false,
        }
    }
}

impl Vote {
    /// Returns whether the replica has declined to answer for now, so that it should be asked again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Busy | Self::Abstained | Self::Waiting)
    }
}

impl Heartbeat {
    /// Returns the start of the sending process.
    pub fn get_start(&self) -> ProcessStart {
        ProcessStart {
            boot_id: self.history.boot_id,
            position: self.start_position,
        }
    }
}

impl TunnelHeader {
    /// Returns this header, and makes it that of the next message.
    pub fn take_next(&mut self) -> Self {
        let header = *self;
        self.sequence += 1;
        header
    }
}

impl MailboxWrite {
    /// Returns whether the batch sizes are within the limits of the device protocol.
    pub fn is_within_limits(&self) -> bool {
        match &self.operation {
            Operation::Update { append, remove } | Operation::ReservedUpdate { append, remove } => {
                append.len() <= MAX_BATCH_CELLS && remove.len() <= MAX_BATCH_IDS
            }
            Operation::Probe(cell_ids) | Operation::Inspect(cell_ids) => {
                cell_ids.len() <= MAX_BATCH_IDS
            }
            Operation::AddToken(update) => update.replaced.len() <= MAX_READER_TOKENS,
            Operation::MarkedAppend { append, marker, .. } => {
                append.len() <= MAX_BATCH_CELLS && marker.replaced.len() <= MAX_READER_TOKENS
            }
            Operation::Seal | Operation::Slot(_) | Operation::ReadMarkers { .. } => true,
        }
    }
}

impl Operation {
    /// Returns the cells that it appends and those that it removes.
    pub fn get_changes(&self) -> (&[Cell], &[CellId]) {
        match self {
            Self::Update { append, remove } | Self::ReservedUpdate { append, remove } => {
                (append, remove)
            }
            Self::MarkedAppend { append, .. } => (append, &[]),
            _ => (&[], &[]),
        }
    }
}

impl SyncQuery {
    /// Returns whether this is the first query of a majority read, which can be answered in constant time.
    pub fn is_summary_check(&self) -> bool {
        matches!(
            self,
            Self::Seal(..)
                | Self::Changes(ChangeQuery {
                    change_count: 0,
                    ..
                })
        )
    }

    /// Returns the mailboxes that the query is about.
    pub fn get_mailbox_range(&self) -> MailboxRange {
        match *self {
            Self::Mailboxes(range, _) => range,
            Self::Page(query) => MailboxRange::from_mailbox(query.first_key.mailbox_id),
            Self::Cells(mailbox_id, ..)
            | Self::Seal(mailbox_id, _)
            | Self::Missed(mailbox_id)
            | Self::Changes(ChangeQuery { mailbox_id, .. })
            | Self::Exchange { mailbox_id, .. } => MailboxRange::from_mailbox(mailbox_id),
        }
    }
}

impl CellRange {
    /// Returns whether `cell_id` is above the range.
    pub fn ends_before(&self, cell_id: &CellId) -> bool {
        self.through.is_some_and(|through| through < *cell_id)
    }
}

/// Serde would allocate a `Box` first, and copy that.
fn deserialize_arc<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    input: D,
) -> Result<Arc<T>, D::Error> {
    T::deserialize(input).map(Arc::new)
}
