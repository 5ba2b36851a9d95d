//! The history checker: compares what the apps of one group sent with what they received.
//!
//! It imports nothing from the protocol crates and sees only what an app sees: sends, `sent` and
//! `delivered` reports, inbox entries and membership. Observations must be recorded in causal
//! order; in particular, read a device's inbox before transmitting that device's output.
//!
//! Memory is 8 bytes per blob, plus a constant per pair of devices.

mod violations;
mod writer;

use std::{
    collections::BTreeSet,
    fmt::Debug,
    hash::{DefaultHasher, Hasher},
};

use serde::{Deserialize, Serialize};

pub use violations::{Verdict, ViolationKind, Violations};
pub use writer::HistoryWriter;

/// The identity of a payload. It detects accidental corruption, not forgery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadDigest(u64);

impl PayloadDigest {
    /// Hashes `payload`.
    pub fn compute(payload: &[u8]) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(payload);
        Self(hasher.finish())
    }
}

/// One fact seen by an app. `D` identifies a device; `seq` counts a sender's blobs from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Observation<D> {
    /// `device` is a member and is owed every later blob. Earlier blobs are owed if
    /// `is_owed_history`; otherwise it may receive any suffix of them.
    Joined { device: D, is_owed_history: bool },
    /// `device` is owed nothing more. Of its own blobs, those reported `sent` or received by a
    /// remaining member stay owed.
    Removed { device: D },
    /// `send` durably accepted a new blob.
    Queued {
        sender: D,
        seq: u64,
        digest: PayloadDigest,
    },
    /// The blob and all its predecessors are reported `sent`.
    Sent { sender: D, seq: u64 },
    /// The blob and all its predecessors are reported `delivered`.
    Delivered { sender: D, seq: u64 },
    /// The app of `recipient` read an inbox entry.
    Received {
        recipient: D,
        sender: D,
        seq: u64,
        digest: PayloadDigest,
    },
    /// The app of `recipient` read that no member can supply these blobs. That excuses no owed blob.
    LossReported {
        recipient: D,
        sender: D,
        first_seq: u64,
        last_seq: u64,
    },
}

/// The checker for one group.
#[derive(Debug, Clone)]
pub struct GroupHistory<D> {
    members: Vec<Member<D>>,
    verdict: Verdict,
}

#[derive(Debug, Clone)]
struct Member<D> {
    device: D,
    is_removed: bool,
    /// Indexed by `seq - 1`.
    digests: Vec<PayloadDigest>,
    sent_through: u64,
    delivered_through: u64,
    /// What this member has received from each sender, by member index.
    receptions: Vec<Reception>,
}

#[derive(Debug, Clone)]
struct Reception {
    first_owed_seq: u64,
    /// Zero until the first entry, like `highest_seq`.
    first_seq: u64,
    highest_seq: u64,
    /// Numbers below `highest_seq` that were skipped. Empty in a correct history.
    skipped_seqs: BTreeSet<u64>,
    /// The last number that was `sent` when the recipient's latest sync began.
    sent_before_sync: u64,
    /// The last number that the recipient has declared received or lost.
    declared_through: u64,
}

/// The owed blobs of `sender` that `recipient` has not received.
struct MissingBlobs<D> {
    recipient: D,
    sender: D,
    lost_count: u64,
    overdue_count: u64,
}

impl<D> Default for GroupHistory<D> {
    fn default() -> Self {
        Self {
            members: Vec::new(),
            verdict: Verdict::default(),
        }
    }
}

impl<D: Copy + Eq + Debug> GroupHistory<D> {
    /// Checks `observation` against the history so far and appends it.
    ///
    /// # Panics
    ///
    /// If a device that never joined sends, reports or is removed: that is a harness bug.
    pub fn record(&mut self, observation: Observation<D>) {
        match observation {
            Observation::Joined {
                device,
                is_owed_history,
            } => self.add_member(device, is_owed_history),
            Observation::Removed { device } => {
                let index = self.get_index(device);
                self.members[index].is_removed = true;
            }
            Observation::Queued {
                sender,
                seq,
                digest,
            } => {
                let index = self.get_index(sender);
                self.members[index].digests.push(digest);
                if seq != self.members[index].count_blobs() {
                    self.verdict.add(ViolationKind::Misordered, 1, &observation);
                }
            }
            Observation::Sent { sender, seq } => {
                let index = self.get_index(sender);
                let member = &mut self.members[index];
                if seq > member.count_blobs() {
                    self.verdict
                        .add(ViolationKind::PrematureReport, 1, &observation);
                } else {
                    member.sent_through = member.sent_through.max(seq);
                }
            }
            Observation::Delivered { sender, seq } => {
                if !self.record_delivered(self.get_index(sender), seq) {
                    self.verdict
                        .add(ViolationKind::PrematureReport, 1, &observation);
                }
            }
            Observation::Received {
                recipient,
                sender,
                seq,
                digest,
            } => {
                for kind in self
                    .record_received(recipient, sender, seq, digest)
                    .into_iter()
                    .flatten()
                {
                    self.verdict.add(kind, 1, &observation);
                }
            }
            Observation::LossReported {
                recipient,
                sender,
                last_seq,
                ..
            } => {
                if !self.is_loss_possible(recipient, sender, last_seq) {
                    self.verdict.add(ViolationKind::Lost, 1, &observation);
                }
                if let Some((recipient, sender)) =
                    self.find_index(recipient).zip(self.find_index(sender))
                {
                    let reception = &mut self.members[recipient].receptions[sender];
                    reception.declared_through = reception.declared_through.max(last_seq);
                }
            }
        }
    }

    /// Records that the member `device` has requested a sync, which must bring every `sent` blob.
    pub fn record_sync_start(&mut self, device: D) {
        let recipient = self.get_index(device);
        for sender in 0..self.members.len() {
            self.members[recipient].receptions[sender].sent_before_sync =
                self.members[sender].sent_through;
        }
    }

    /// Records that the member `device` has reported `synced` and read its inbox.
    pub fn record_sync_end(&mut self, device: D) {
        let recipient = self.get_index(device);
        for reception in &mut self.members[recipient].receptions {
            reception.declared_through = reception.declared_through.max(reception.sent_before_sync);
        }
    }

    /// Returns the violations that are certain already, whatever happens later.
    pub fn get_interim_verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Returns true if an owed blob has not been received yet.
    pub fn has_missing_blobs(&self) -> bool {
        self.list_missing().next().is_some()
    }

    /// Returns true if every owed blob is received and every member's blobs are reported delivered.
    pub fn is_complete(&self) -> bool {
        !self.has_missing_blobs() && self.list_unreported().next().is_none()
    }

    /// Returns the interim verdict plus the owed blobs that are lost.
    pub fn compute_loss_verdict(&self) -> Verdict {
        let mut verdict = self.verdict.clone();
        for missing in self.list_missing() {
            missing.add_violations(&mut verdict, ViolationKind::Lost, missing.lost_count);
        }
        verdict
    }

    /// Returns the verdict if the history ended now: whatever is still owed is lost or overdue.
    pub fn compute_final_verdict(&self) -> Verdict {
        let mut verdict = self.compute_loss_verdict();
        for missing in self.list_missing() {
            missing.add_violations(&mut verdict, ViolationKind::Overdue, missing.overdue_count);
        }
        for (sender, blob_count) in self.list_unreported() {
            let detail =
                format_args!("sender={sender:?} has {blob_count} blobs without a delivered report");
            verdict.add(ViolationKind::MissingReport, blob_count, &detail);
        }
        verdict
    }

    fn add_member(&mut self, device: D, is_owed_history: bool) {
        assert!(
            self.find_index(device).is_none(),
            "device={device:?} joined twice"
        );
        let mut receptions = Vec::with_capacity(self.members.len() + 1);
        for member in &mut self.members {
            member.receptions.push(Reception::new(1));
            let unowed_count = if is_owed_history {
                0
            } else {
                member.count_blobs()
            };
            receptions.push(Reception::new(unowed_count + 1));
        }
        receptions.push(Reception::new(1));
        self.members.push(Member {
            device,
            is_removed: false,
            digests: Vec::new(),
            sent_through: 0,
            delivered_through: 0,
            receptions,
        });
    }

    /// Returns false if the report is premature.
    fn record_delivered(&mut self, sender: usize, seq: u64) -> bool {
        let member = &mut self.members[sender];
        if seq > member.count_blobs() {
            return false;
        }
        member.sent_through = member.sent_through.max(seq);
        member.delivered_through = member.delivered_through.max(seq);
        self.list_recipients(sender)
            .all(|recipient| recipient.receptions[sender].count_missing(seq) == 0)
    }

    /// Returns the entry's violation of content and its violation of order.
    fn record_received(
        &mut self,
        recipient: D,
        sender: D,
        seq: u64,
        digest: PayloadDigest,
    ) -> [Option<ViolationKind>; 2] {
        let (Some(recipient), Some(sender)) = (self.find_index(recipient), self.find_index(sender))
        else {
            return [Some(ViolationKind::Leaked), None];
        };
        if recipient == sender {
            return [Some(ViolationKind::Duplicated), None];
        }
        if seq == 0 || seq > self.members[sender].count_blobs() {
            return [Some(ViolationKind::Corrupted), None];
        }
        let is_intact = self.members[sender].digests[seq as usize - 1] == digest;
        let reception = &mut self.members[recipient].receptions[sender];
        [
            (!is_intact).then_some(ViolationKind::Corrupted),
            reception.record_seq(seq),
        ]
    }

    /// History that is not owed may have been pruned. Any other loss needs a destroyed holder.
    fn is_loss_possible(&self, recipient: D, sender: D, last_seq: u64) -> bool {
        let indexes = self.find_index(recipient).zip(self.find_index(sender));
        self.members.iter().any(|member| member.is_removed)
            || indexes.is_some_and(|(recipient, sender)| {
                last_seq < self.members[recipient].receptions[sender].first_owed_seq
            })
    }

    fn list_missing(&self) -> impl Iterator<Item = MissingBlobs<D>> {
        self.members
            .iter()
            .enumerate()
            .flat_map(move |(index, sender)| {
                let last_owed_seq = if sender.is_removed {
                    let received = self
                        .list_recipients(index)
                        .map(|member| member.receptions[index].highest_seq);
                    received.fold(sender.sent_through, u64::max)
                } else {
                    sender.count_blobs()
                };
                self.list_recipients(index).filter_map(move |recipient| {
                    let reception = &recipient.receptions[index];
                    let missing_count = reception.count_missing(last_owed_seq);
                    let passed_seq = reception.highest_seq.max(reception.declared_through);
                    let lost_count = reception.count_missing(last_owed_seq.min(passed_seq));
                    (missing_count > 0).then_some(MissingBlobs {
                        recipient: recipient.device,
                        sender: sender.device,
                        lost_count,
                        overdue_count: missing_count - lost_count,
                    })
                })
            })
    }

    /// Lists (sender, number of its blobs not reported delivered).
    fn list_unreported(&self) -> impl Iterator<Item = (D, u64)> {
        self.members
            .iter()
            .filter(|member| !member.is_removed && member.delivered_through < member.count_blobs())
            .map(|member| {
                (
                    member.device,
                    member.count_blobs() - member.delivered_through,
                )
            })
    }

    fn list_recipients(&self, sender: usize) -> impl Iterator<Item = &Member<D>> {
        self.members
            .iter()
            .enumerate()
            .filter(move |(index, member)| *index != sender && !member.is_removed)
            .map(|(_, member)| member)
    }

    fn find_index(&self, device: D) -> Option<usize> {
        self.members
            .iter()
            .position(|member| member.device == device)
    }

    fn get_index(&self, device: D) -> usize {
        self.find_index(device)
            .unwrap_or_else(|| panic!("device={device:?} never joined"))
    }
}

impl<D> Member<D> {
    fn count_blobs(&self) -> u64 {
        self.digests.len() as u64
    }
}

impl<D: Debug> MissingBlobs<D> {
    fn add_violations(&self, verdict: &mut Verdict, kind: ViolationKind, count: u64) {
        if count > 0 {
            let Self {
                recipient, sender, ..
            } = self;
            let detail =
                format_args!("recipient={recipient:?} lacks {count} blobs of sender={sender:?}");
            verdict.add(kind, count, &detail);
        }
    }
}

impl Reception {
    fn new(first_owed_seq: u64) -> Self {
        Self {
            first_owed_seq,
            first_seq: 0,
            highest_seq: 0,
            skipped_seqs: BTreeSet::new(),
            sent_before_sync: 0,
            declared_through: 0,
        }
    }

    fn record_seq(&mut self, seq: u64) -> Option<ViolationKind> {
        if self.highest_seq == 0 {
            self.first_seq = seq.min(self.first_owed_seq);
            self.highest_seq = self.first_seq - 1;
        }
        if seq <= self.highest_seq {
            let is_new = seq < self.first_seq || self.skipped_seqs.remove(&seq);
            return Some(if is_new {
                ViolationKind::Misordered
            } else {
                ViolationKind::Duplicated
            });
        }
        let skipped = self.highest_seq + 1..seq;
        let has_gap = !skipped.is_empty();
        self.skipped_seqs.extend(skipped);
        self.highest_seq = seq;
        has_gap.then_some(ViolationKind::Gap)
    }

    /// Counts the owed numbers up to `last_seq` that are not received.
    fn count_missing(&self, last_seq: u64) -> u64 {
        let skipped = self
            .skipped_seqs
            .range(self.first_owed_seq..)
            .take_while(|seq| **seq <= last_seq);
        skipped.count() as u64
            + last_seq.saturating_sub(self.highest_seq.max(self.first_owed_seq - 1))
    }
}
