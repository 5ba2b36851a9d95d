//! The history checker: compares what the apps of one group sent with what they received.
//!
//! It imports nothing from the protocol crates and sees only what an app sees: sends, `sent` and
//! `delivered` reports, inbox entries and membership. Observations must be recorded in causal
//! order; in particular, read a device's inbox before transmitting that device's output.
//!
//! Memory is 8 bytes per blob and per number that is deferred or lost, plus a constant per pair of devices.

mod reception;
mod violations;
mod writer;

use std::{
    fmt::Debug,
    hash::{DefaultHasher, Hasher},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};

use reception::Reception;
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
    /// `is_owed_history`; otherwise they may be deferred, and may end in a loss report.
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
    /// The app of `recipient` read a blob that claims to be in order.
    Received {
        recipient: D,
        sender: D,
        seq: u64,
        digest: PayloadDigest,
    },
    /// The app of `recipient` read that no member can supply these blobs. That excuses an owed
    /// blob only if all its holders are removed, and it was not `sent` or may have been evicted.
    LossReported {
        recipient: D,
        sender: D,
        first_seq: u64,
        last_seq: u64,
    },
    /// The app of `recipient` read that later blobs pass these. Each must be from before it joined,
    /// and must end in one backfill or in a loss report.
    Deferred {
        recipient: D,
        sender: D,
        first_seq: u64,
        last_seq: u64,
    },
    /// The app of `recipient` read a blob that claims to have been deferred. No device is restored,
    /// so a backfill after a loss report proves that report false.
    Backfilled {
        recipient: D,
        sender: D,
        seq: u64,
        digest: PayloadDigest,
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
    /// The indexes of the members whose clocks have jumped while a blob of this one was not delivered.
    evictor_indexes: Vec<usize>,
    /// What this member has received from each sender, by member index.
    receptions: Vec<Reception>,
}

/// The blobs of `sender` for which the inbox of `recipient` needs a further entry.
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
            }
            | Observation::Backfilled {
                recipient,
                sender,
                seq,
                digest,
            } => {
                let record_seq = match observation {
                    Observation::Backfilled { .. } => Reception::record_backfill,
                    _ => Reception::record_blob,
                };
                let kinds = self.record_received(recipient, sender, seq, digest, record_seq);
                for kind in kinds.into_iter().flatten() {
                    self.verdict.add(kind, 1, &observation);
                }
            }
            Observation::LossReported {
                recipient,
                sender,
                first_seq,
                last_seq,
            } => {
                if !self.is_loss_possible(recipient, sender, last_seq) {
                    self.verdict.add(ViolationKind::Lost, 1, &observation);
                }
                let seqs = first_seq..=last_seq;
                if let Some(kind) =
                    self.record_range(recipient, sender, seqs, Reception::record_loss)
                {
                    self.verdict.add(kind, 1, &observation);
                }
            }
            Observation::Deferred {
                recipient,
                sender,
                first_seq,
                last_seq,
            } => {
                let seqs = first_seq..=last_seq;
                if let Some(kind) =
                    self.record_range(recipient, sender, seqs, Reception::record_deferral)
                {
                    self.verdict.add(kind, 1, &observation);
                }
            }
        }
    }

    /// Counts the blobs that the inbox of `device` has deferred, and neither backfilled nor lost.
    pub fn count_deferred(&self, device: D) -> u64 {
        self.find_index(device).map_or(0, |index| {
            let receptions = self.members[index].receptions.iter();
            receptions.map(Reception::count_deferred).sum()
        })
    }

    /// Records that the clock of `device` has jumped far enough for a release. If a sender has undelivered blobs,
    /// `device` may then evict the copies of those that it holds, which are lost if both holders are destroyed.
    pub fn record_clock_advance(&mut self, device: D) {
        let Some(index) = self
            .members
            .iter()
            .position(|member| member.device == device)
        else {
            return;
        };
        for sender in &mut self.members {
            if sender.delivered_through < sender.count_blobs() {
                sender.evictor_indexes.push(index);
            }
        }
    }

    /// Records that the member `device` has requested a sync, which must bring every `sent` blob.
    pub fn record_sync_start(&mut self, device: D) {
        let recipient = self.get_index(device);
        for sender in 0..self.members.len() {
            let sent_through = self.members[sender].sent_through;
            self.members[recipient].receptions[sender].start_sync(sent_through);
        }
    }

    /// Records that the member `device` has reported `synced` and read its inbox.
    pub fn record_sync_end(&mut self, device: D) {
        let recipient = self.get_index(device);
        for reception in &mut self.members[recipient].receptions {
            reception.finish_sync();
        }
    }

    /// Returns the violations that are certain already, whatever happens later.
    pub fn get_interim_verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Returns true if an owed blob is not received yet, or another neither received nor lost.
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
            evictor_indexes: Vec::new(),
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
            .all(|recipient| recipient.receptions[sender].count_owed(seq) == 0)
    }

    /// Returns the entry's violation of content and its violation of order.
    fn record_received(
        &mut self,
        recipient: D,
        sender: D,
        seq: u64,
        digest: PayloadDigest,
        record_seq: fn(&mut Reception, u64) -> Option<ViolationKind>,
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
            record_seq(reception, seq),
        ]
    }

    /// Returns the violation of an entry that names `seqs` without their payloads.
    fn record_range(
        &mut self,
        recipient: D,
        sender: D,
        seqs: RangeInclusive<u64>,
        record_seqs: fn(&mut Reception, RangeInclusive<u64>) -> Option<ViolationKind>,
    ) -> Option<ViolationKind> {
        let (Some(recipient), Some(sender)) = (self.find_index(recipient), self.find_index(sender))
        else {
            return Some(ViolationKind::Leaked);
        };
        let were_queued = *seqs.start() > 0 && *seqs.end() <= self.members[sender].count_blobs();
        if seqs.is_empty() || !were_queued || recipient == sender {
            return Some(ViolationKind::Corrupted);
        }
        record_seqs(&mut self.members[recipient].receptions[sender], seqs)
    }

    /// History that is not owed may have been pruned. Any other loss needs a destroyed holder.
    fn is_loss_possible(&self, recipient: D, sender: D, last_seq: u64) -> bool {
        let indexes = self.find_index(recipient).zip(self.find_index(sender));
        self.members.iter().any(|member| member.is_removed)
            || indexes.is_some_and(|(recipient, sender)| {
                !self.members[recipient].receptions[sender].is_owed(last_seq)
            })
    }

    /// Returns true if a loss report of the owed blob `seq` is correct: neither a remaining member nor
    /// the relay has to hold it.
    fn is_loss_expected(&self, sender: usize, seq: u64) -> bool {
        let is_held_by = |is_removed| {
            (self.members.iter()).any(|member| {
                member.is_removed == is_removed && member.receptions[sender].has_received(seq)
            })
        };
        // Uploads overlap, so a later blob can have arrived.
        let is_unfinished = seq > self.members[sender].sent_through;
        let has_evictor = (self.members[sender].evictor_indexes.iter()).any(|&index| {
            index == sender || self.members[index].receptions[sender].has_received(seq)
        });
        let may_be_evicted = has_evictor && is_held_by(true);
        self.members[sender].is_removed && !is_held_by(false) && (is_unfinished || may_be_evicted)
    }

    fn list_missing(&self) -> impl Iterator<Item = MissingBlobs<D>> {
        self.members
            .iter()
            .enumerate()
            .flat_map(move |(index, sender)| {
                // A new device can learn of a removed sender's history only from a remaining member.
                let (last_owed_seq, last_known_seq) = if sender.is_removed {
                    let received_seq = self
                        .list_recipients(index)
                        .map(|member| member.receptions[index].get_highest_received_seq())
                        .fold(0, u64::max);
                    (received_seq.max(sender.sent_through), received_seq)
                } else {
                    (sender.count_blobs(), sender.count_blobs())
                };
                self.list_recipients(index).filter_map(move |recipient| {
                    let reception = &recipient.receptions[index];
                    let count_missing = |last_seq: u64| {
                        let last_owed_seq = last_owed_seq.min(last_seq);
                        let excused_seqs = (reception.list_owed_losses()).filter(|seq| {
                            *seq <= last_owed_seq && self.is_loss_expected(index, *seq)
                        });
                        reception.count_owed(last_owed_seq) - excused_seqs.count() as u64
                            + reception.count_unreported_history(last_known_seq.min(last_seq))
                    };
                    let missing_count =
                        count_missing(u64::MAX) + reception.count_deferred_history();
                    let lost_count = count_missing(reception.get_passed_seq());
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
