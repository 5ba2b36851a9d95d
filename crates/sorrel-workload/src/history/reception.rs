//! What one recipient's inbox has stated about one sender's sequence numbers.

use std::{collections::BTreeSet, ops::RangeInclusive};

use super::ViolationKind;

/// Each number up to `inbox_through` is received, or is in exactly one of the three sets.
#[derive(Debug, Clone, Default)]
pub(super) struct Reception {
    /// Lower numbers are history from before the recipient joined.
    first_owed_seq: u64,
    /// The highest number that an entry has named.
    inbox_through: u64,
    highest_received_seq: u64,
    /// Passed without an entry. Empty in a correct history.
    skipped_seqs: BTreeSet<u64>,
    deferred_seqs: BTreeSet<u64>,
    lost_seqs: BTreeSet<u64>,
    /// The last number that was `sent` when the recipient's latest sync began.
    sent_before_sync: u64,
    /// The last number that a finished sync had to bring.
    synced_through: u64,
}

impl Reception {
    pub fn new(first_owed_seq: u64) -> Self {
        Self {
            first_owed_seq,
            ..Self::default()
        }
    }

    pub fn record_blob(&mut self, seq: u64) -> Option<ViolationKind> {
        self.highest_received_seq = self.highest_received_seq.max(seq);
        if seq > self.inbox_through {
            return self.advance_to(seq);
        }
        let is_new = self.skipped_seqs.remove(&seq)
            || self.deferred_seqs.remove(&seq)
            || self.lost_seqs.remove(&seq);
        Some(if is_new {
            ViolationKind::Misordered
        } else {
            ViolationKind::Duplicated
        })
    }

    pub fn record_backfill(&mut self, seq: u64) -> Option<ViolationKind> {
        self.highest_received_seq = self.highest_received_seq.max(seq);
        if self.deferred_seqs.remove(&seq) {
            None
        } else if self.lost_seqs.remove(&seq) {
            Some(ViolationKind::Lost)
        } else {
            self.record_blob(seq).or(Some(ViolationKind::Misordered))
        }
    }

    pub fn record_deferral(&mut self, seqs: RangeInclusive<u64>) -> Option<ViolationKind> {
        let mut violation = self.is_owed(*seqs.end()).then_some(ViolationKind::Gap);
        for seq in seqs {
            if seq > self.inbox_through {
                violation = violation.or(self.advance_to(seq));
                self.deferred_seqs.insert(seq);
            } else {
                violation = violation.or(Some(ViolationKind::Duplicated));
            }
        }
        violation
    }

    pub fn record_loss(&mut self, seqs: RangeInclusive<u64>) -> Option<ViolationKind> {
        let mut violation = None;
        for seq in seqs {
            if seq > self.inbox_through {
                violation = violation.or(self.advance_to(seq));
            } else if !self.deferred_seqs.remove(&seq) {
                violation = violation.or(Some(ViolationKind::Duplicated));
                continue;
            }
            self.lost_seqs.insert(seq);
        }
        violation
    }

    pub fn start_sync(&mut self, sent_through: u64) {
        self.sent_before_sync = sent_through;
    }

    pub fn finish_sync(&mut self) {
        self.synced_through = self.synced_through.max(self.sent_before_sync);
    }

    pub fn is_owed(&self, seq: u64) -> bool {
        seq >= self.first_owed_seq
    }

    pub fn get_highest_received_seq(&self) -> u64 {
        self.highest_received_seq
    }

    pub fn has_received(&self, seq: u64) -> bool {
        let passed = [&self.skipped_seqs, &self.deferred_seqs, &self.lost_seqs];
        seq <= self.inbox_through && passed.iter().all(|seqs| !seqs.contains(&seq))
    }

    /// Lists the owed numbers that a loss report has named.
    pub fn list_owed_losses(&self) -> impl Iterator<Item = u64> {
        self.lost_seqs.range(self.first_owed_seq..).copied()
    }

    /// Returns the last number that the recipient has claimed to account for.
    pub fn get_passed_seq(&self) -> u64 {
        self.inbox_through.max(self.synced_through)
    }

    /// Counts the owed numbers up to `last_seq` that are not received.
    pub fn count_owed(&self, last_seq: u64) -> u64 {
        let passed = [&self.skipped_seqs, &self.deferred_seqs, &self.lost_seqs]
            .into_iter()
            .flat_map(|seqs| {
                seqs.range(self.first_owed_seq..)
                    .take_while(|seq| **seq <= last_seq)
            });
        passed.count() as u64
            + last_seq.saturating_sub(self.inbox_through.max(self.first_owed_seq - 1))
    }

    /// Counts the numbers up to `last_seq` that are not owed, and that no entry has named.
    pub fn count_unreported_history(&self, last_seq: u64) -> u64 {
        let last_seq = last_seq.min(self.first_owed_seq - 1);
        self.skipped_seqs.range(..=last_seq).count() as u64
            + last_seq.saturating_sub(self.inbox_through)
    }

    pub fn count_deferred(&self) -> u64 {
        self.deferred_seqs.len() as u64
    }

    /// Counts the deferred numbers that are not owed.
    pub fn count_deferred_history(&self) -> u64 {
        self.deferred_seqs.range(..self.first_owed_seq).count() as u64
    }

    fn advance_to(&mut self, seq: u64) -> Option<ViolationKind> {
        let skipped = self.inbox_through + 1..seq;
        let has_gap = !skipped.is_empty();
        self.skipped_seqs.extend(skipped);
        self.inbox_through = seq;
        has_gap.then_some(ViolationKind::Gap)
    }
}
