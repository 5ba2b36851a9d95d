//! Control messages that wait for the end of a drain, and the order in which they then apply.

use std::collections::BTreeSet;

use super::Device;
use crate::identity::DeviceId;
use crate::message::{Report, Status};
use crate::peer::Standing;
use crate::roster::Entry;
use crate::state::Deferred;
use crate::storage::{Storage, StorageError};
use crate::time::Instant;

/// Most statuses deferred per peer.
const MAX_DEFERRED_STATUSES: usize = 4;

/// Most roster entries deferred from introductions. Their sender repeats those that are dropped.
const MAX_DEFERRED_ENTRIES: usize = 4096;

impl<S: Storage> Device<S> {
    pub(super) fn apply_deferred_messages(&mut self) -> Result<(), StorageError> {
        if self.state.deferred.statuses.is_empty() && self.state.deferred.reports.is_empty() {
            return Ok(());
        }
        let mut statuses = std::mem::take(&mut self.state.deferred.statuses);
        let reports = std::mem::take(&mut self.state.deferred.reports);
        statuses.sort_by_key(|(_, status)| status.counter);
        for (sender, mut status) in statuses {
            self.apply_history_heads(sender, &status)?;
            if self.is_exchanging_with(sender) {
                self.apply_status(sender, status)?;
            } else if self.state.peers[&sender].standing
                == (Standing::Removed {
                    since: self.timers.now,
                })
            {
                // It may have released cells as a member, and only this status names them. Its
                // aggregates could make this device prune records that a member lacks.
                for summary in &mut status.report.summaries {
                    summary.lags = None;
                }
                self.apply_report(sender, &status.report)?;
            } else if !self.is_member() && self.state.roster.is_member(sender) {
                // A member that still writes to this device may lack the entry that removed it.
                let has_other_roster =
                    status.report.roster_digest != self.state.roster.get_digest();
                self.state.get_peer_mut(sender).exchange.owes_notice |= has_other_roster;
            }
        }
        for (sender, report) in reports {
            if self.is_exchanging_with(sender) {
                self.apply_report(sender, &report)?;
                self.offer_link_key(sender);
            }
        }
        Ok(())
    }

    fn is_exchanging_with(&self, peer_id: DeviceId) -> bool {
        self.is_member() && self.state.peers[&peer_id].is_recipient()
    }
}

impl Deferred {
    pub(super) fn has_entries(&self) -> bool {
        let mut statuses = self.statuses.iter();
        !self.introduced_entries.is_empty()
            || statuses.any(|(_, status)| !status.roster_entries.is_empty())
    }

    pub(super) fn push_status(&mut self, sender: DeviceId, status: Status, now: Instant) {
        if self.statuses.is_empty() {
            self.received_at = now;
        }
        self.statuses.push((sender, status));
        let mut indexes: Vec<_> = (0..self.statuses.len())
            .filter(|&index| self.statuses[index].0 == sender)
            .collect();
        if indexes.len() <= MAX_DEFERRED_STATUSES {
            return;
        }
        // The newest replaces the others, unless its sender was restored from a backup. Only an
        // older one then names the records that it had released.
        indexes.sort_by_key(|&index| self.statuses[index].1.counter);
        indexes.pop();
        indexes.sort_by_key(|&index| {
            let (_, status) = &self.statuses[index];
            (status.has_released, sum_head_seqs(&status.report, |_| true))
        });
        self.statuses.remove(indexes[0]);
    }

    pub(super) fn push_report(&mut self, sender: DeviceId, report: Report) {
        // The acknowledgment ranks first: the sender does not repeat it, and a newer report may have
        // had no room for the sender's own stream.
        let rank_report = |report: &Report| {
            [false, true].map(|is_own_stream| {
                sum_head_seqs(report, |author| (author == sender) == is_own_stream)
            })
        };
        if self
            .reports
            .get(&sender)
            .is_none_or(|known| rank_report(known) <= rank_report(&report))
        {
            self.reports.insert(sender, report);
        }
    }

    pub(super) fn push_entries(&mut self, entries: Vec<Entry>) {
        let mut known_ids: BTreeSet<_> = self
            .introduced_entries
            .iter()
            .map(Entry::compute_id)
            .collect();
        let room = MAX_DEFERRED_ENTRIES.saturating_sub(known_ids.len());
        let new_entries = entries
            .into_iter()
            .filter(|entry| entry.is_within_limits() && known_ids.insert(entry.compute_id()));
        self.introduced_entries.extend(new_entries.take(room));
    }
}

fn sum_head_seqs(report: &Report, is_counted: impl Fn(DeviceId) -> bool) -> u128 {
    (report.summaries.iter())
        .filter(|summary| is_counted(summary.author))
        .map(|summary| u128::from(summary.head.seq))
        .sum()
}
