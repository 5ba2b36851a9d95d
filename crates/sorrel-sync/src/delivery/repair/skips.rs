//! Skips history from before this device's ID joined, once a member has said that it lacks that range.
//!
//! The range is deferred, because a silent member may hold it. A skip never covers a blob that was sent to
//! this ID. In a copy it may cover blobs that were sent to the original, so the copy stays `waiting`, and
//! skips only what blocks later blobs.
//!
//! **Invariant.** A record *precedes* a device only if a member has pruned it, or has skipped it before it could
//! have been uploaded for that device. Neither says who has the record, so no holder rule uses them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Repair, RepairInputs, list_ranges};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::base::timing::HISTORY_SKIP_DELAY;
use crate::history::{DeferralReason, GapOutcome, History};
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// Most preceding records that a device stores. A modified member can invent any number of them.
const MAX_PRECEDING_COUNT: usize = 2048;

impl Repair {
    /// Skips the gaps that qualify, once no holder has sent records for [`HISTORY_SKIP_DELAY`] and a
    /// round trip.
    pub(super) fn skip_history(
        &mut self,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult {
        if !inputs.is_initial_sync && self.stored.preceding_ids.is_some() {
            self.stored.preceding_ids = None;
        }
        self.lower_preceding_ids(inputs.history, &mut context.database)?;
        while !inputs.has_marker_wait
            && let Some(last) = self.find_skippable_gap(inputs, context)?
        {
            context.timers.start(Timer::HistorySkip, HISTORY_SKIP_DELAY);
            if !context.timers.is_expired(Timer::HistorySkip) {
                self.has_sent_skip_ping = false;
                return Ok(());
            }
            if !std::mem::replace(&mut self.has_sent_skip_ping, true) {
                context.session.send_ping();
            }
            if context.session.is_ping_open() {
                return Ok(());
            }
            self.defer_history(last, inputs, context)?;
            self.report_losses(inputs, context)?;
        }
        self.has_sent_skip_ping = false;
        context.timers.stop(Timer::HistorySkip);
        Ok(())
    }

    /// Like [`Self::skip_history`], for a device that cannot drain its mailboxes. By author, those have only records
    /// above `lowest_seqs`. An earlier pass must have requested the gap. Returns whether it has skipped any.
    pub fn skip_leading_history(
        &mut self,
        lowest_seqs: &BTreeMap<DeviceId, (u64, RecordId)>,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let mut has_skipped = false;
        if inputs.has_unchecked_deletions
            || inputs.pusher_id.is_some()
            || inputs.completeness.awaits_original()
        {
            return Ok(has_skipped);
        }
        self.lower_preceding_ids(inputs.history, &mut context.database)?;
        for last in (inputs.history).list_blocking_gaps(inputs.roster, &mut context.database)? {
            let requests = self.stored.peers.values().flat_map(|peer| &peer.request);
            let is_requested = (requests.flat_map(|request| &request.ranges))
                .any(|range| range.author == last.author && last.position.seq <= range.last.seq);
            if is_requested
                && (lowest_seqs.get(&last.author)).is_some_and(|&(seq, _)| last.position.seq <= seq)
                && self.may_skip_gap(last, true, inputs)
            {
                self.defer_history(last, inputs, context)?;
                has_skipped = true;
            }
        }
        Ok(has_skipped)
    }

    fn defer_history(
        &mut self,
        last: RecordId,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult {
        let reason = match inputs.roster.is_copy(inputs.group.own_id) {
            true => DeferralReason::Owed,
            false => DeferralReason::History,
        };
        self.skip_gap(last, GapOutcome::Deferred(reason), inputs, context)
    }

    /// Returns whether a stream of the directories with `holder_ids` has a gap that does not precede this device.
    pub fn awaits_records_of(
        &self,
        holder_ids: &BTreeSet<DeviceId>,
        inputs: &mut RepairInputs,
        database: &mut Database,
    ) -> StorageResult<bool> {
        Ok(list_ranges(inputs.history, database)?.iter().any(|range| {
            holder_ids.contains(&inputs.roster.get_holder_id(range.author))
                && !self.may_skip_gap(range.get_last_id(), true, inputs)
        }))
    }

    /// Returns whether `sender` may be uploading the gaps of its own stream, as originals.
    pub(super) fn may_fill_own_gaps(&self, sender: DeviceId, history: &History) -> bool {
        let mut lacked = (self.stored.peers.get(&sender).into_iter()).flat_map(|peer| &peer.lacked);
        (history.get_stream(sender)).is_some_and(|stream| stream.count_missing_records() > 0)
            && history.get_pruned_seq(sender, sender) == 0
            && !lacked.any(|lacked| lacked.id.author == sender)
    }

    /// Stores which devices the gap that ends at `last` precedes. This device is about to skip it.
    pub(super) fn record_skip(&mut self, last: RecordId, inputs: &RepairInputs) {
        let group = inputs.group;
        let epoch = match inputs.roster.get_listing(group.own_id) {
            Some(own) if inputs.is_initial_sync && self.precedes_join(last, inputs) => {
                own.first_epoch
            }
            _ => group.epoch + 1,
        };
        self.raise_skip_epoch(last.author, epoch);
    }

    /// Defers the gap above `common_seq` that ends at `last`, without which this device is not `synced`.
    pub fn defer_owed_gap(
        &mut self,
        (last, common_seq): (RecordId, u64),
        group: &Group,
        (history, roster): (&mut History, &Roster),
        context: &mut Context,
    ) -> StorageResult {
        self.has_new_answer = true;
        self.raise_skip_epoch(last.author, group.epoch + 1);
        history.skip_gap(
            last,
            Some(common_seq),
            GapOutcome::Deferred(DeferralReason::Owed),
            roster,
            context,
        )
    }

    fn raise_skip_epoch(&mut self, author: DeviceId, epoch: u64) {
        let skip_epochs = self.stored.skip_epochs.get_or_insert_default();
        let skip_epoch = skip_epochs.entry(author).or_default();
        *skip_epoch = epoch.max(*skip_epoch);
    }

    /// Lists the last record of each range that this device lacks, and that precedes the member `peer_id`.
    pub fn list_preceding_ids(
        &self,
        peer_id: DeviceId,
        (history, roster): (&History, &Roster),
        database: &mut Database,
    ) -> StorageResult<Vec<RecordId>> {
        let first_epoch = roster.get_listing(peer_id).map(|peer| peer.first_epoch);
        let mut ids = Vec::new();
        for stream in history.iterate_streams() {
            let skip_epochs = self.stored.skip_epochs.as_ref();
            let skip_epoch = skip_epochs.and_then(|epochs| epochs.get(&stream.author).copied());
            // An abandoned author may have named a queued record, which it uploads for a later member too.
            let is_abandoned = history.iterate_deferred_ends().any(|(end, reason)| {
                end.author == stream.author && reason == DeferralReason::Abandoned
            });
            let are_skips_earlier =
                !is_abandoned && skip_epoch.or(Some(roster.get_first_epoch() + 1)) <= first_epoch;
            for (id, branch) in stream.iterate_branches() {
                if branch.pruned_seq > branch.base.seq {
                    ids.push(stream.read_id(id.index, branch.pruned_seq, database)?);
                }
                if are_skips_earlier && branch.parent_index.is_none() && branch.base.seq > 0 {
                    ids.push(stream.get_id(branch.base));
                }
            }
        }
        // A copy's predecessor ends a gap too. In a forked stream, no later record covers it.
        for (_, id) in history.iterate_predecessors() {
            let branch =
                (history.locate_record(id, database)?).and_then(|id| history.find_branch(id));
            if branch.is_some_and(|branch| {
                (branch.base.seq + 1..branch.pruned_seq).contains(&id.position.seq)
            }) {
                ids.push(id);
            }
        }
        // A status may truncate the list. Without a fork, the highest record covers the others.
        ids.sort_by_key(|id| Reverse(id.position.seq));
        Ok(ids)
    }

    /// Stores the result of a member's [`Self::list_preceding_ids`]. This device is in its initial sync.
    pub fn record_preceding_ids(&mut self, ids: &[RecordId]) {
        if !ids.is_empty() {
            let known_ids = self.stored.preceding_ids.get_or_insert_default();
            known_ids.extend(
                ids.iter()
                    .take(MAX_PRECEDING_COUNT.saturating_sub(known_ids.len())),
            );
        }
    }

    /// Moves each preceding record down to the gap that holders or deletions have left of its range.
    fn lower_preceding_ids(&mut self, history: &History, database: &mut Database) -> StorageResult {
        for first_id in self.stored.preceding_ids.clone().into_iter().flatten() {
            let mut id = first_id;
            // An attached deletion that begins a stream stays a gap, because its predecessor is unknown.
            while id.position.seq > 1
                && let Some(parent) = history.find_unapplied_parent(id, database)?
            {
                id.position = parent;
            }
            if id != first_id {
                let ids = self.stored.preceding_ids.get_or_insert_default();
                ids.remove(&first_id);
                ids.insert(id);
            }
        }
        Ok(())
    }

    /// Returns the last record of a gap that may be skipped.
    fn find_skippable_gap(
        &self,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult<Option<RecordId>> {
        // A backup with its original's ID may lack records that were sent to that ID, and that members have
        // pruned after the original's acknowledgment.
        if inputs.history.count_missing_records() == 0 || inputs.completeness.awaits_original() {
            return Ok(None);
        }
        let (roster, database) = (inputs.roster, &mut context.database);
        for last in inputs.history.list_blocking_gaps(roster, database)? {
            let waiting_ids = inputs.history.list_waiting_authors(last.author, database)?;
            if !waiting_ids.is_empty() && self.may_skip_gap(last, true, inputs) {
                return Ok(Some(last));
            }
        }
        // The others stay while the device waits anyway, because it requests skipped records only without a gap.
        let last_ids = inputs.history.list_lowest_gaps(roster, database)?;
        let is_skippable = |&last: &RecordId| self.may_skip_gap(last, false, inputs);
        let are_all_skippable = last_ids.iter().all(is_skippable);
        Ok(last_ids.first().copied().filter(|_| are_all_skippable))
    }

    /// Returns whether the gap that ends at `last` is history. With `is_blocking`, records wait for it.
    fn may_skip_gap(&self, last: RecordId, is_blocking: bool, inputs: &RepairInputs) -> bool {
        let (history, roster) = (&*inputs.history, inputs.roster);
        // The holder of a part of a lost range, or a copy that continues from within it, has left this gap.
        let is_reported = (history.get_stream(last.author))
            .is_some_and(|stream| stream.is_reported_lost(last.position.seq));
        is_reported && (!history.may_be_forked(last, roster) || history.is_pruned_predecessor(last))
            || (inputs.is_initial_sync || is_reported)
                && (is_blocking || !roster.is_copy(inputs.group.own_id))
                && self.precedes_join(last, inputs)
    }

    /// Returns whether the record `id` was provably sent before this device joined. No member prunes a
    /// record that a member of its epoch has not received.
    fn precedes_join(&self, id: RecordId, inputs: &RepairInputs) -> bool {
        let mut answers = self.stored.peers.values().flat_map(|peer| &peer.lacked);
        // In a forked stream, a number does not tell a pruned branch from a lost one.
        let is_linear = !inputs.history.has_copy(id.author, inputs.roster);
        let is_covered = |last: &RecordId| {
            *last == id
                || is_linear && last.author == id.author && id.position.seq <= last.position.seq
        };
        self.stored.preceding_ids.iter().flatten().any(is_covered)
            || is_linear && id.position.seq <= inputs.history.get_pruned_seq(id.author, id.author)
            || answers.any(|lacked| lacked.id == id && lacked.common_seq.is_some())
    }
}
