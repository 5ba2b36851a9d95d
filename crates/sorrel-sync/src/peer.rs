//! What a device stores about each other device that the roster has admitted.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::RefusalReason;

use crate::link::Link;
use crate::message::{AcceptedHeaders, MailboxAddress, RecordRange, RepairOutcome, RepairRequest};
use crate::parcel::ParcelKeys;
use crate::time::{Instant, PeriodCounter};

#[derive(Serialize, Deserialize)]
pub(crate) struct Peer {
    pub standing: Standing,
    pub link: Link,
    pub mailbox: MailboxAddress,
    pub exchange: Exchange,
    pub liveness: Liveness,
    pub outbox: Outbox,
    pub repair: Repair,
    pub custody: Custody,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// Only within a commit: its cells are decrypted, and its membership is not decided yet.
    New,
    Member,
    /// The app has removed it. The roster entry follows the next drain of the mailbox, so that it
    /// keeps every record that the device had sent.
    Leaving,
    /// It is not a member. Its cells are still decrypted: a sleeper's mailbox has records from
    /// before the removal, and it may have removed its remover at the same time.
    Removed {
        since: Instant,
    },
    /// Its cells are no longer decrypted.
    Retired,
}

/// The state of the status exchange.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub sent_counter: u64,
    pub seen_counter: u64,
    /// The peer has this many leading entries of this device's roster.
    pub known_roster_length: usize,
    /// The own records through here were `sent` before the peer was first a member.
    pub history_seq: Option<u64>,
    /// Whether a roster change still has to reach the peer's mailbox.
    pub roster_notice: RosterNotice,
    /// The generation of this device's mailbox that statuses name. It advances only after the peer
    /// has acknowledged the previous one, so the peer can be writing to at most two.
    pub announced_generation: u32,
    pub acknowledged_generation: u32,
    /// Statuses ask for a reply.
    pub poll: Obligation,
    /// Statuses cover every stream.
    pub full: Obligation,
    /// Consecutive polls from the peer.
    pub poll_streak: u32,
    pub status_due: Option<Instant>,
    /// Like `status_due`, but a report in a data cell satisfies it.
    pub ack_due: Option<Instant>,
    /// Set until the relay confirms the last status. Another is built when it expires.
    pub upload_deadline: Option<Instant>,
    /// The statuses that may be in the peer's mailbox, with their counters.
    pub stored_parcels: Vec<(u64, ParcelKeys)>,
    /// The peer consumed a status without answering, so it may not know this device.
    pub is_introduction_due: bool,
    /// The next status also goes to the peer's home mailbox. A peer that was restored from before a
    /// move does not read the mailbox that this device writes to.
    pub is_home_copy_due: bool,
    /// The peer's home mailbox must get the roster, because one of the two devices is removed.
    pub owes_notice: bool,
}

/// A property that statuses keep until the peer has seen one that has it. A status that replaces an
/// unread one therefore loses nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obligation {
    #[default]
    None,
    Unsent,
    /// The counter of the first status that had it.
    Sent(u64),
}

/// After an addition or a removal, records wait until a status with the roster is in the peer's
/// mailbox. A new peer could not decrypt them without it, and a peer that lacks a removal would
/// forward them to the removed device.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RosterNotice {
    #[default]
    Stored,
    Unsent,
    /// The counter of the first status that had it.
    Uploading(u64),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    /// When its last cell arrived, or when this device learned of it.
    pub heard_at: Instant,
    /// Since when an answer is due and no cell has arrived.
    pub silent_since: Option<Instant>,
    pub probe_due: Option<Instant>,
    /// Probes since its last cell.
    pub probe_count: u32,
    /// Probes that found record cells gone, since it last acknowledged a record.
    pub stalled_probe_count: u32,
    /// Since its last cell, a long silence has sent a status to its home mailbox.
    pub has_tried_home: bool,
    /// The own record after which the next probe starts.
    pub probed_seq: u64,
}

/// The delivery of this device's own records to the peer.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    /// Earlier records were sent before this device knew the peer, so they are delivered without it.
    pub owed_after_seq: u64,
    /// The relay has confirmed the copies through here.
    pub confirmed_seq: u64,
    /// A record whose upload is under way, and its confirmed cells.
    pub partial_upload: Option<(u64, usize)>,
    pub refusal: Option<RefusalReason>,
    /// The last update of its mailbox reported pressure or was refused.
    pub is_under_pressure: bool,
    /// The acknowledged and settled marks of all members, as last sent to the peer.
    pub published_marks: (u64, u64),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Repair {
    /// This device's unanswered request. One per holder bounds what a sleeper's mailbox receives.
    pub request: Option<OpenRepair>,
    /// The digest of the ranges that the peer last answered, and how.
    pub last_answer: Option<([u8; 16], RepairOutcome)>,
    /// Until when a status with unchanged holdings does not clear `last_answer`.
    pub answer_stands_until: Instant,
    /// From the peer's last status that named a record which this device lacks.
    pub holdings_digest: [u8; 16],
    /// What this device is uploading to the peer.
    pub transfer: Option<Transfer>,
    pub answered_nonce: Option<u64>,
    /// This device lacked records that the peer asked for, and tells it when it has more.
    pub is_left_short: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenRepair {
    pub request: RepairRequest,
    pub ranges_digest: [u8; 16],
    /// When it was made, or when the peer last sent data.
    pub progressed_at: Instant,
    /// The time since it was made, or since the peer's last cell of any kind.
    pub silence: PeriodCounter,
    pub received_indexes: BTreeSet<u32>,
    pub last_part: Option<(u32, RepairOutcome)>,
}

/// The remainder of a repair answer or of a redeposit.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub nonce: u64,
    pub purpose: TransferPurpose,
    pub ranges: VecDeque<RecordRange>,
    pub next_index: u32,
    pub sent_bytes: usize,
    pub outcome: RepairOutcome,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferPurpose {
    Repair { accepted_headers: AcceptedHeaders },
    Redeposit,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// When this device releases the peer's copies of its own records.
    pub release_due: Option<Instant>,
    /// The shares that this device has asked the peer for, and when.
    pub share_request: Option<(RecordRange, Instant)>,
    /// The shares that the peer has asked for.
    pub requested_shares: Option<RecordRange>,
    /// The peer has entries in the redeposit table.
    pub has_redeposit: bool,
}

impl Peer {
    pub fn new(link: Link, mailbox: MailboxAddress, now: Instant) -> Self {
        Self {
            standing: Standing::New,
            link,
            mailbox,
            exchange: Exchange::default(),
            liveness: Liveness {
                heard_at: now,
                ..Liveness::default()
            },
            outbox: Outbox::default(),
            repair: Repair::default(),
            custody: Custody::default(),
        }
    }

    /// Returns whether this device sends to the peer.
    pub fn is_recipient(&self) -> bool {
        self.standing == Standing::Member
    }

    /// A peer that has never answered, or has stopped answering, may not know this device.
    pub fn needs_introduction(&self) -> bool {
        self.exchange.seen_counter == 0 || self.exchange.is_introduction_due
    }

    /// Returns whether a status to the peer must ask for a reply.
    pub fn needs_reply(&self, roster_length: usize) -> bool {
        self.exchange.poll != Obligation::None
            || self.exchange.known_roster_length < roster_length
            || self.exchange.acknowledged_generation < self.exchange.announced_generation
            || self.link.is_exchanging()
            || self.custody.share_request.is_some()
    }

    /// Returns whether the peer has been sent a status that it has not answered.
    pub fn is_reply_pending(&self, roster_length: usize) -> bool {
        self.exchange.status_due.is_none()
            && (self.needs_reply(roster_length) || self.repair.request.is_some())
    }
}

impl Obligation {
    /// Records that the status `counter` has the property, if it must. Returns whether it must.
    pub fn attach(&mut self, counter: u64) -> bool {
        if *self == Self::Unsent {
            *self = Self::Sent(counter);
        }
        *self != Self::None
    }

    /// Ends the obligation if the peer has seen a status that had the property.
    pub fn discharge(&mut self, seen_counter: u64) {
        if matches!(*self, Self::Sent(counter) if counter <= seen_counter) {
            *self = Self::None;
        }
    }
}
