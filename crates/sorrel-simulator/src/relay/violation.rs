//! The promises that a run can find broken.

use std::time::Duration;

use sorrel_wire::frame::{NodeId, Tag};
use sorrel_wire::loss::LossNotice;

use super::oracle::{CellIndex, MailboxIndex};

/// A broken promise. A cell is *owed* from its confirmation until a client acks or releases it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// No node has an owed cell.
    #[error("confirmed {0:?} is on no node")]
    LostCell(CellIndex),

    /// An update was confirmed that a power loss at that moment leaves on a minority.
    #[error("{0:?} was confirmed without a durable majority")]
    PrematureConfirmation(CellIndex),

    /// A probe reported `Stored` for a cell that a power loss at that moment leaves on a minority.
    #[error("{0:?} was probed as stored without a durable majority")]
    FalselyStored(CellIndex),

    /// A probe reported `Removed` for a cell that no client has acked or released.
    #[error("{0:?} was probed as removed")]
    FalselyRemoved(CellIndex),

    /// A subscription reported `caught_up` without a cell that was owed at its start, or before the
    /// release of another cell that it omitted.
    #[error("subscription {0:?} caught up without {1:?}")]
    PrematureCaughtUp(Tag, CellIndex),

    /// A subscription stayed open without pushing an owed cell.
    #[error("subscription {0:?} stayed open without pushing {1:?}")]
    StaleSubscription(Tag, CellIndex),

    /// A subscription pushed an unacked cell twice.
    #[error("subscription {0:?} pushed {1:?} twice")]
    DuplicatePush(Tag, CellIndex),

    /// A seal or a slot's value was reported that a power loss at that moment leaves on a minority.
    #[error("the seal or slot of {0:?} was reported without a durable majority")]
    PrematureRecord(MailboxIndex),

    /// A slot returned a second value, one that no client claimed, or none after it had one.
    #[error("the slot of {0:?} has changed")]
    ChangedSlot(MailboxIndex),

    /// An append, a probe or a token that was sent after a confirmed seal was not refused.
    #[error("{0:?} accepted a write after its seal")]
    IgnoredSeal(MailboxIndex),

    /// A seal was reported that no client has requested, or one refused a plain release.
    #[error("{0:?} was falsely reported as sealed")]
    FalselySealed(MailboxIndex),

    /// A cell was confirmed that a sealing subscription had caught up without.
    #[error("{0:?} was confirmed after a final drain without it")]
    ConfirmedAfterFinalDrain(CellIndex),

    /// A subscription's first push lacks a confirmed seal, or it stayed open without reporting one.
    #[error("subscription {0:?} did not report the seal")]
    UnreportedSeal(Tag),

    /// The same for a confirmed token, or for the token of an ack whose cell it has omitted.
    #[error("subscription {0:?} did not report a token")]
    UnreportedToken(Tag),

    /// An answer lacks a marker that was confirmed before its request, or a marker was confirmed that
    /// a sealing read had missed.
    #[error("a confirmed marker of {0:?} was not reported")]
    UnreportedMarker(MailboxIndex),

    /// An inspection reported no token, although one was confirmed, or an ack had removed one of its cells.
    #[error("an inspection of {0:?} did not report a token")]
    UninspectedToken(MailboxIndex),

    /// A subscription reported a token that no client has issued, or its own latest one.
    #[error("subscription {0:?} reported an unexpected token")]
    UnexpectedToken(Tag),

    /// A subscription omitted a loss of its shard, or reported one that the map lacks or in the wrong push.
    #[error("subscription {0:?} has the wrong loss notice {1:?}")]
    WrongLossNotice(Tag, Option<LossNotice>),

    /// A node proposed a loss, after which devices recover, while only a minority of disks was damaged.
    #[error("a loss was proposed for {0:?} although a majority of its replicas is intact")]
    NeedlessLoss(sorrel_store::ShardId),

    /// A pushed or stored cell differs from every cell that was written to its mailbox.
    #[error("a cell differs from the one that was written")]
    CorruptCell,

    /// A node that was running and reachable never answered a write.
    #[error("write {0:?} has no answer")]
    UnansweredWrite(Tag),

    /// A response answers no open write, or a frame does not open as the next one of its exchange.
    #[error("{0:?} has an unexpected answer")]
    UnexpectedAnswer(Tag),

    /// A gateway neither answered a client's write nor failed it.
    #[error("the gateway has abandoned write {0:?}")]
    AbandonedWrite(Tag),

    /// A gateway kept a client's subscription open without a node, on a dead link, or without
    /// forwarding a push or an ack.
    #[error("the gateway has abandoned subscription {0:?}")]
    AbandonedSubscription(Tag),

    /// A node without an injected disk fault stopped, or found its disk corrupt.
    #[error("node_id={} stopped: {error}", node_id.0)]
    UnexpectedStop {
        /// The node.
        node_id: NodeId,
        /// The store's error.
        error: String,
    },

    /// A node whose disk has lost no durable data gave up its votes.
    #[error("node_id={} started a new incarnation on an intact disk", .0.0)]
    NeedlessIncarnation(NodeId),

    /// The cluster did not reach a state that it must reach by itself.
    #[error("timeout={timeout:?} expired before {condition}")]
    Timeout {
        /// The state.
        condition: &'static str,
        /// How long the run waited.
        timeout: Duration,
    },
}
