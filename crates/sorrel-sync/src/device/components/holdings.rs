//! Keeps the members informed of what this device holds, and guards the departure of a device.

use std::collections::BTreeMap;

use super::Components;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::{Inventory, Report, Status};
use crate::peers::holders::{Holders, Seqs, count_stored_outside};
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::handover_slot::HandoverSlot;

impl Components {
    /// Applies what a `status` of the peer `sender` says about its storage. Its report is applied.
    pub(super) fn apply_holdings(
        &mut self,
        sender: DeviceId,
        status: &Status,
        context: &mut Context,
    ) -> StorageResult {
        let Some(inventory) = &status.inventory else {
            (self.peers).record_partial_report(sender, status.report.epoch);
            return Ok(());
        };
        if self.peers.is_newest_status(sender, status) {
            self.replace_statements(sender, (&status.report, inventory), context)?;
            self.peers
                .apply_holdings(sender, status, &self.history, &mut context.database)?;
            let member_ids =
                (self.roster.iterate_members_of(status.report.epoch)).map(|(id, _)| id);
            (self.peers).apply_receipts(
                &status.report,
                member_ids,
                &self.history,
                &mut context.database,
            )?;
        }
        self.repair.record_new_holdings();
        Ok(())
    }

    /// Replaces what `sender` has said by its newest full status.
    fn replace_statements(
        &mut self,
        sender: DeviceId,
        (report, inventory): (&Report, &Inventory),
        context: &mut Context,
    ) -> StorageResult {
        // A mailbox has no order, so later blobs and acknowledgments may have arrived first. Those name only
        // the streams of the two devices. They stand unless something shows that the sender was restored.
        let may_be_overtaken = self.peers.has_partial_report(sender, report.epoch)
            && !self.history.has_copy(sender, &self.roster);
        let holder_ids =
            [sender, self.identities.get_current_id()].map(|id| self.roster.get_holder_id(id));
        let is_replaced = |&author: &DeviceId| {
            !(may_be_overtaken && holder_ids.contains(&self.roster.get_holder_id(author)))
                || inventory.unapplied.iter().any(|id| id.author == author)
        };
        let authors = self.history.iterate_authors().filter(is_replaced);
        let mut streams = BTreeMap::from_iter(authors.map(|author| (author, Vec::new())));
        for summary in &report.summaries {
            if let Some(summaries) = streams.get_mut(&summary.head.author) {
                summaries.push(summary);
            }
        }
        for (author, summaries) in streams {
            let database = &mut context.database;
            if (self.history).replace_statements(
                (author, sender),
                &summaries,
                &self.roster,
                database,
            )? {
                // The status may have been overtaken after all.
                self.exchange.poll_with_acknowledgment(sender, context);
            }
        }
        Ok(())
    }

    /// Makes the statuses due that the holder rule depends on. All mailboxes are drained.
    pub(super) fn exchange_holdings(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        // No later blob would complete the batch of the replaced ones.
        if context.handover.is_running() || self.changes.is_unforced_leave_next() {
            self.deletions.make_due();
            self.sign_deletions(context)?;
        }
        let (history, exchange) = (&self.history, &mut self.exchange);
        self.holdings
            .announce_losses((group, history), exchange, &mut context.timers);
        if self.completeness.has_heads() {
            self.holdings
                .end_initial_sync((group, history), exchange, &mut context.timers);
        }
        self.handover
            .carry_polls_over(group, exchange, &mut context.timers);
        self.handover
            .drive((group, history), &mut self.holdings, exchange, context);
        let holders = Holders::new(group.own_id, &self.roster, &self.peers, &self.changes);
        self.handover
            .repeat_polls((&holders, history), exchange, context);
        for peer_id in holders.iterate_unrecorded_ids(history) {
            if !exchange.is_polled(peer_id) {
                exchange.request_full_status(peer_id, &mut context.timers);
            }
        }
        Ok(())
    }

    /// Counts an applied status of `peer_id` as a step of the handover, if that member has advanced.
    pub(super) fn count_handover_step(&mut self, peer_id: DeviceId, context: &mut Context) {
        if let Some(group) =
            (self.group.as_deref()).filter(|group| group.peers.contains_key(&peer_id))
            && context.handover.get_running_id().is_some()
        {
            let holders = Holders::new(group.own_id, &self.roster, &self.peers, &self.changes);
            let is_step = (self.handover).record_advance(peer_id, &holders, (group, &self.history));
            context.counters.repair_steps += u64::from(is_step);
        }
    }

    /// Counts the blobs that the group could lose through the first queued change.
    pub(super) fn count_departing_blobs(
        &self,
        group: &Group,
        database: &mut Database,
    ) -> StorageResult<u64> {
        let holders = self.build_holders();
        match self.changes.get_removal_target() {
            None => Ok(holders.count_exclusive(&self.history) + self.deletions.count_due()),
            Some(target_id) if group.peers.contains_key(&target_id) => {
                holders.count_exclusive_of(target_id, &self.history, database)
            }
            Some(_) => Ok(0),
        }
    }

    /// Claims the next slot with an empty entry, once a handover needs nothing but that barrier.
    pub(super) fn claim_handover_barrier(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        let needs_barrier = |successor_id| {
            self.has_sufficient_answers(successor_id) && has_stored_blobs(&self.history)
        };
        if !self.handover.has_barrier()
            && self.can_claim_slot(context)
            && context.handover.iterate_successor_ids().any(needs_barrier)
        {
            self.handover.record_barrier_claim();
            self.claim_empty_entry(context)?;
        }
        let has_blobs = || has_stored_blobs(&self.history);
        (self.handover).store_call((group, &self.history), has_blobs, context);
        Ok(())
    }

    /// Returns whether the answers to this process's handover cover every stored blob, and no earlier
    /// claim can remove a member that has answered.
    pub fn has_handed_over(&self, successor_id: Option<DeviceId>, slot: &HandoverSlot) -> bool {
        (self.handover.has_barrier() || !has_stored_blobs(&self.history))
            && (self.get_group())
                .is_some_and(|group| self.handover.is_binding((group, &self.history), slot))
            && self.has_sufficient_answers(successor_id)
    }

    fn has_sufficient_answers(&self, successor_id: Option<DeviceId>) -> bool {
        let has_answered = |peer_id| self.handover.has_answer(peer_id, &self.peers);
        self.get_group()
            .is_some_and(|group| self.handover.are_uploaded(group, &self.exchange))
            && self.changes.count_pending() == 0
            && self.deletions.count_due() == 0
            && (self.build_holders()).count_unsafe(&self.history, successor_id, has_answered) == 0
    }
}

fn has_stored_blobs(history: &History) -> bool {
    count_stored_outside(history, |_| Seqs::new()) > 0
}
