//! The requests and responses on a control link. One request is in flight at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use sorrel_wire::discovery::GatewayReport;
use sorrel_wire::frame::NodeId;

use super::DirectoryRecord;
use super::added_nodes::ListOrigin;
use super::raft::{
    Admission, MemberId, RaftPosition, RaftRequest, RaftResponse, VoterView, WriteCounts,
};
use sorrel_relay::map::{ChangeError, ClusterMap, GroupId, MapChange, MapVersion};
use sorrel_relay::{MemberConfig, NodeStatus};

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Report`, which includes the map if it is newer than `known_version`.
    GetReport { known_version: MapVersion },
    /// To the leader. Answered by `Outcomes` once the changes are committed.
    Propose(Vec<MapChange>),
    /// To the leader: a neighbor has been silent for long enough to be replaced, or this node's disk is stalled.
    ReportSilence,
    /// From the leader: start an empty member.
    Invite(Admission),
    /// Delete this member, and refuse its group's invitations that are in flight.
    Dissolve(MemberId, GroupId),
    /// From an operator.
    Recover(Recovery),
    /// Between members. Answered by `Raft`.
    Raft {
        target: MemberId,
        write_counts: WriteCounts,
        request: Box<RaftRequest>,
    },
    /// To the leader: this node is so full that shards should leave it.
    ReportFullness,
    /// To a voter, from a node that cannot reach the leader: keep these changes for it. Any batch also
    /// asks for a survey.
    QueueProposals(Vec<MapChange>),
    /// From the leader. Answered by `Proposals`.
    TakeProposals,
    /// From an operator, or with an empty record from a node. Answered by `Record`, the merged one.
    MergeRecord(Box<DirectoryRecord>),
    /// From an operator: the disk with which this process started was not restored.
    DeclareNotRestored,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    Report(Box<Report>),
    Outcomes(Outcomes),
    Raft(WriteCounts, Box<RaftResponse>),
    Proposals(Vec<Vec<MapChange>>),
    Record(Box<DirectoryRecord>),
}

/// The result of each proposed change, in order.
pub type Outcomes = Vec<Result<(), ChangeError>>;

/// Why a node did not carry out a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Another node may lead. A proposal may have been committed nevertheless.
    #[error("the node does not lead the control group")]
    NotLeader,

    /// The request is for a member that this node is not, or is no longer.
    #[error("the node is not that member of the control group")]
    WrongMember,

    /// The node is stopping, or its disk failed.
    #[error("the node is unavailable")]
    Unavailable,

    /// The certificate's role does not allow the request.
    #[error("the credentials do not allow this request")]
    Forbidden,

    /// A new control group needs the newest map, which one of these nodes may hold.
    #[error("node_ids={:?} do not answer", .0.iter().map(|id| id.0).collect::<Vec<_>>())]
    Unreachable(Vec<NodeId>),

    /// The node was declared lost.
    #[error("node_id={} answers, so it is not lost", .0.0)]
    NotLost(NodeId),

    /// The node takes no part in the control group until a write to its disk succeeds again.
    #[error("the node cannot write to its data directory")]
    NotWritable,

    /// These nodes may have been redeployed, and be cut off from nodes that they do not know.
    #[error(
        "most nodes have never served in this cluster; run `sorrel cluster form` if it is new, and \
         otherwise `sorrel cluster recover --no-other-nodes` from the current operator directory"
    )]
    NotFormed,
}

/// What an operator knows after nodes were lost for good.
#[derive(Default, Serialize, Deserialize)]
pub struct Recovery {
    /// The nodes that will not return with their disks.
    pub lost_ids: BTreeSet<NodeId>,
    /// The nodes that the operator knows of. Maps that were erased no longer list them all.
    pub members: Vec<MemberConfig>,
    /// The cluster has been formed before, even if no node remembers that.
    pub has_served: bool,
}

/// The state of a node.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub status: NodeStatus,
    pub member: Option<MemberReport>,
    /// The generations of the relay key that it has loaded.
    pub key_epochs: Vec<u32>,
    /// When its map arrived, by its own clock, unless the process started with it.
    pub map_received_at: Option<SystemTime>,
    pub map: Option<Arc<ClusterMap>>,
    /// The release that it runs.
    pub version: String,
    /// False while its fsync stalls, and from a failed write of the control group's state until its
    /// disk accepts writes again.
    pub is_writable: bool,
    /// An operator has paused the shard moves.
    pub is_paused: bool,
    pub list_origin: ListOrigin,
    pub recent_writes: WriteTotals,
    pub key_use: KeyUse,
    /// The last report of each gateway process that has asked it recently, and the age of that.
    pub gateways: Vec<(GatewayReport, Duration)>,
}

/// Mailbox writes that a node has coordinated.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTotals {
    pub answered_count: u64,
    /// Timed out or shed.
    pub failed_count: u64,
}

/// The requests that a node has received in the last minute.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUse {
    /// Updates that it has opened and answered.
    pub answered_count: u64,
    /// Requests under a later relay key than it has.
    pub later_key_count: u64,
}

/// The state of a node's member of the control group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MemberReport {
    pub admission: Admission,
    pub role: ControlRole,
    pub view: Option<VoterView>,
    pub write_counts: WriteCounts,
    pub position: RaftPosition,
    /// The silent voters that keep it from starting.
    pub awaited_voter_ids: BTreeSet<NodeId>,
}

/// A node's role in the control group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRole {
    /// It is catching up, or has restarted and is checking its state against the others' memory.
    Learner,
    /// It votes.
    Voter,
    /// It leads, and a majority has answered it recently.
    Leader,
}

impl Request {
    /// Asks for a report without the map.
    pub const GET_BRIEF_REPORT: Self = Self::GetReport {
        known_version: MapVersion(u64::MAX),
    };
}

impl Report {
    /// Returns the status for the planner, to which a disk that refuses writes is a stalled one.
    pub fn build_planner_status(&self) -> NodeStatus {
        NodeStatus {
            is_disk_stalled: !self.is_writable,
            ..self.status.clone()
        }
    }

    pub fn find_member_id(&self) -> Option<MemberId> {
        Some(self.member.as_ref()?.admission.member_id)
    }
}
