//! The deletions that a holder attaches to an answer, or *pushes* without a request.
//!
//! No gap or acknowledgment covers a deletion outside its stream. So attachments come first in an answer, neither
//! pressure nor a release ends them, and the answer says that it has some. An *attachment range* stands for all the
//! deletions with its numbers, and has no hash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use minicbor::{Decode, Encode};

use super::answer::Progress;
use super::{Answer, Transfers};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::{Position, RecordHash, RecordId};
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::{RecordRange, RepairRequest};

/// The nonce of an answer without a request.
const PUSH_NONCE: u64 = 0;

/// What the requester of one answer has of this device's deletions.
#[derive(Clone, Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct Attachments {
    /// By author: it had all through this number at its request.
    #[n(0)]
    pub(super) shared_seqs: BTreeMap<DeviceId, u64>,
    /// The start of the hash of each that is in a confirmed message.
    #[n(1)]
    hash_prefixes: BTreeSet<u64>,
    /// The number of messages through the last one of an attachment range.
    #[n(2)]
    pub(super) message_count: usize,
}

impl Attachments {
    pub(super) fn from_shared_seqs(shared_seqs: BTreeMap<DeviceId, u64>) -> Self {
        Self {
            shared_seqs,
            ..Self::default()
        }
    }

    pub(super) fn contains_deletion(&self, id: RecordId) -> bool {
        Some(&id.position.seq) <= self.shared_seqs.get(&id.author)
            || self.hash_prefixes.contains(&get_hash_prefix(id))
    }

    pub(super) fn insert_deletions(&mut self, ids: &[RecordId]) {
        (self.hash_prefixes).extend(ids.iter().copied().map(get_hash_prefix));
    }
}

impl Transfers {
    /// Uploads the deletions of each author with `after_seq < seq <= last_seq` for `peer_id`. A request of that
    /// member ends the push.
    pub fn push_deletions(
        &mut self,
        peer_id: DeviceId,
        seqs: impl Iterator<Item = (DeviceId, u64, u64)>,
    ) {
        for (author, after_seq, last_seq) in seqs {
            let answer = self.answers.entry(peer_id).or_insert_with(|| Answer {
                request: RepairRequest {
                    nonce: PUSH_NONCE,
                    ranges: Vec::new(),
                },
                progress: Progress::default(),
                lacked: Some(Vec::new()),
                messages: VecDeque::new(),
            });
            let range = build_attachment_range(author, after_seq, last_seq);
            if !answer.progress.ranges.contains(&range) {
                answer.progress.ranges.push_front(range);
                self.uploads.remove(&peer_id);
            }
            // No holder is known to keep such a range, so the messages are not released while their owner is a member.
            if answer.is_push() && answer.request.ranges.is_empty() {
                answer.request.ranges.push(range);
            }
        }
    }

    /// Returns whether this device has pushed deletions to `peer_id`, and has had no status since their end.
    pub fn has_push(&self, peer_id: DeviceId) -> bool {
        self.answers.get(&peer_id).is_some_and(Answer::is_push)
    }

    /// Returns whether the relay has yet to confirm deletions that this device pushes to `peer_id`.
    pub fn is_pushing(&self, peer_id: DeviceId) -> bool {
        (self.answers.get(&peer_id)).is_some_and(Answer::is_unfinished_push)
    }
}

impl Answer {
    pub(super) fn is_push(&self) -> bool {
        self.request.nonce == PUSH_NONCE
    }

    pub(super) fn is_unfinished_push(&self) -> bool {
        self.is_push() && !self.progress.ranges.is_empty()
    }
}

impl Progress {
    pub(super) fn has_attachment_range(&self) -> bool {
        self.ranges.front().is_some_and(is_attachment_range)
    }
}

/// Returns the attachment range for the lacked `range`, if that has a deletion. The answer has the `planned` ones,
/// and the requester has the author's deletions through `shared_seq`.
pub(super) fn plan_attachments(
    range: RecordRange,
    (planned, shared_seq): (&[RecordRange], Option<u64>),
    history: &History,
    database: &mut Database,
) -> StorageResult<Option<RecordRange>> {
    let (author, last_seq) = (range.author, range.last.seq);
    // After a fork, the requester may have other records with the numbers below a pruned range.
    let after_seq = match history.locate_record(range.get_last_id(), database)? {
        Some(_) => {
            let earlier = planned.iter().rfind(|earlier| earlier.author == author);
            earlier
                .map_or(0, |earlier| earlier.last.seq)
                .min(range.after_seq)
        }
        None => range.after_seq,
    };
    let after_seq = after_seq.max(shared_seq.unwrap_or(0));
    let deletions = history.list_next_deletions(author, (after_seq, last_seq), database)?;
    Ok((!deletions.is_empty()).then(|| build_attachment_range(author, after_seq, last_seq)))
}

fn build_attachment_range(author: DeviceId, after_seq: u64, seq: u64) -> RecordRange {
    let hash = RecordHash::default();
    RecordRange {
        author,
        after_seq,
        last: Position { seq, hash },
    }
}

pub(super) fn is_attachment_range(range: &RecordRange) -> bool {
    range.last.hash == RecordHash::default()
}

fn get_hash_prefix(id: RecordId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| id.position.hash.0[index]))
}
