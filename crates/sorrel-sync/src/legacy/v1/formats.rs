//! The stored values and messages of format version 1, as far as the import reads them.
//!
//! `postcard` encodes fields by position and without names, so a run of fields that is only skipped is
//! one tuple, and a type may end before its encoding does.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::relay_key::StoredRelayKey;

use super::roster::Entry;
use crate::base::identity::{DeviceId, Secret};
use crate::base::record::{PayloadHash, PayloadSalt, Position, RecordHeader, RecordId};
use crate::base::shares::Share;
use crate::base::time::{Clock, Instant};
use crate::history::InboxBounds;
use crate::message::{RecordRange, ShareBatch, ShareCopy};

/// The tables that version 2 does not have.
pub(super) const CORE_TABLE: u8 = 2;
pub(super) const ROSTER_TABLE: u8 = 3;
pub(super) const DEFERRED_TABLE: u8 = 4;
pub(super) const PEER_TABLE: u8 = 5;
pub(super) const STREAM_TABLE: u8 = 6;
pub(super) const REDEPOSIT_TABLE: u8 = 15;
pub(super) const RECORD_SPOOL_TABLE: u8 = 16;
pub(super) const FRAGMENT_SPOOL_TABLE: u8 = 17;

/// The index of a variant without fields.
type UnitVariant = u32;
type KeyId = [u8; 8];
type Timer = Option<Instant>;

#[derive(Deserialize)]
pub(super) struct Profile {
    pub seed: Secret,
    pub name: String,
    pub release_after: Duration,
}

#[derive(Deserialize)]
pub(super) struct Core {
    pub clock: Clock,
    pub relay_key: Option<StoredRelayKey>,
    pub sent_seq: u64,
    pub delivered_seq: u64,
    pub inbox: InboxBounds,
    /// The generation of the current mailbox, and the earlier ones that a peer may write to.
    pub generation: u32,
    pub previous_generations: BTreeMap<u32, bool>,
    _drain_and_fragment_counters: [u64; 7],
    pub next_cell_index: u64,
    _restore_checks: (u64, Timer, u64, Timer, Instant),
    pub progress: JoinProgress,
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
pub(super) enum JoinProgress {
    AwaitingHeads,
    FetchingHistory,
    Joined,
}

/// Control messages that waited for the end of a drain.
#[derive(Deserialize)]
pub(super) struct Deferred {
    pub bootstrap_entries: Vec<Entry>,
    pub statuses: Vec<(DeviceId, Status)>,
    _received_at: Instant,
    pub reports: BTreeMap<DeviceId, Report>,
}

#[derive(Deserialize)]
pub(super) struct Peer {
    #[serde(rename = "standing")]
    pub membership_state: MembershipState,
    pub link: Link,
    _mailbox: (u32, Secret),
    _sent_counter: u64,
    /// That of the last status from the peer.
    pub seen_counter: u64,
    _roster_and_mailbox_move: (usize, Option<u64>, Flag, u32, u32),
    _polls: (Flag, Flag, u32),
    _status_timers: [Timer; 3],
    _stored_statuses: Vec<(u64, Secret, usize)>,
    _due_statuses: [bool; 3],
    _liveness: (Instant, [Timer; 2], u32, u32, bool, u64),
    _owed_after_seq: u64,
    pub confirmed_seq: u64,
}

#[derive(Deserialize)]
pub(super) struct Link {
    _identity_secret: Secret,
    pub keys: Vec<LinkKey>,
    _key_choice: (Vec<KeyId>, Option<KeyId>, Option<(Duration, Instant)>),
    _key_exchange: (Option<(Secret, Bytes)>, Timer, Option<LinkAnswer>, bool),
}

/// An ID, a secret, a creation time and a retention.
type LinkKey = (KeyId, Secret, Instant, Option<(Instant, u32)>);
type LinkAnswer = (KeyId, Bytes);

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum MembershipState {
    #[default]
    New,
    Member,
    /// The app has removed it, and the entry is not written yet.
    Leaving,
    Removed {
        since: Instant,
    },
    /// Its cells are no longer decrypted.
    Retired,
}

#[derive(Deserialize)]
enum Flag {
    Clear,
    Unsent,
    Sent { _counter: u64 },
}

#[derive(Deserialize)]
pub(super) struct Stream {
    pub author: DeviceId,
    pub branches: Vec<Branch>,
    _orphans: (u64, u64, bool),
    /// Later records may exist nowhere.
    pub awaited_seq: u64,
    /// The ends of history that the device lacks.
    pub history_heads: Vec<Position>,
    _skipped_history: (Vec<Position>, u64),
    pub claims: Vec<(DeviceId, Position)>,
}

#[derive(Deserialize)]
pub(super) struct Branch {
    pub fork: Option<(usize, u64)>,
    pub head: Position,
    #[serde(rename = "marks")]
    pub watermarks: BTreeMap<DeviceId, Watermarks>,
    _custody: (Option<(u64, Instant, Timer)>, u64),
    pub consumed_seq: u64,
    pub pruned_seq: u64,
}

#[derive(Deserialize)]
pub(super) struct Watermarks {
    #[serde(rename = "marks")]
    pub watermarks: crate::history::Watermarks,
    _redeposit_and_removal: (u64, Option<u64>),
}

#[derive(Deserialize)]
pub(super) struct StoredRecord {
    pub id: RecordId,
    pub header: RecordHeader,
    pub payload_hash: PayloadHash,
    pub payload_salt: Option<PayloadSalt>,
    pub share: Option<Share>,
    pub secret: Option<Secret>,
    pub origin: Origin,
    pub branch_index: usize,
    /// It has arrived as its author's own upload.
    pub is_original: bool,
    /// It is an orphan that has entered the inbox after skipped history, or is part of that.
    pub is_delivered_or_skipped: bool,
}

/// Each record with its blob, unless that is pruned.
pub(super) type SpooledRecords = Vec<(StoredRecord, Option<Bytes>)>;

#[derive(Deserialize)]
pub(super) enum Origin {
    Local(Option<String>),
    Unverified,
    Verified,
    /// An orphan whose author was still a member after the drain that brought it.
    Accepted,
    /// It precedes a head that its author's removal keeps.
    Kept,
}

/// The start of a records message. The blobs follow it.
#[derive(Deserialize)]
pub(super) struct RecordBatch {
    _part: Option<(u64, u32, Option<UnitVariant>)>,
    pub records: Vec<(RecordHeader, PayloadCopy, Option<ShareCopy>)>,
}

#[derive(Deserialize)]
pub(super) enum PayloadCopy {
    Attached(PayloadSalt),
    Pruned { _hash: PayloadHash },
}

#[derive(Deserialize)]
pub(super) struct Report {
    _roster_digest_and_seen_counter: ([u8; 16], u64),
    /// Each head with the aggregate of the other members.
    pub summaries: Vec<(RecordId, Option<Vec<Lag>>)>,
}

type Lag = (usize, u64, u64);
pub(super) type LinkSummary = (
    Vec<KeyId>,
    Duration,
    Option<KeyId>,
    Option<Bytes>,
    Option<LinkAnswer>,
);

#[derive(Deserialize)]
pub(super) struct Status {
    _counter_and_poll: (u64, bool),
    pub is_full: bool,
    _holdings: (bool, [u8; 16]),
    pub report: Report,
    pub missing_heads: BTreeMap<DeviceId, Vec<Position>>,
    pub history_heads: Vec<RecordId>,
    pub roster_entries: Vec<Entry>,
    _mailboxes_and_link: (u32, Secret, u32, LinkSummary),
    _repair_request: Option<(u64, Vec<RecordRange>, UnitVariant)>,
    _answered_nonce: Option<u64>,
    _shares: (Option<RecordRange>, Option<ShareBatch>),
}

/// Decodes the start of `bytes`.
pub(super) fn decode_prefix<T: DeserializeOwned>(mut bytes: &[u8]) -> Option<T> {
    codec::decode_next(&mut bytes).ok()
}
