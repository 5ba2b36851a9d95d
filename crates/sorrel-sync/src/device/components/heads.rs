//! Passes the members' heads to [`Completeness`](crate::completeness::Completeness), and notices when no
//! member is left that could send them.

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::HeadsChange;
use crate::mailbox::reader::Source;
use crate::message::HeadsState;
use crate::message::LossCause;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Applies the `state` of a full status from `sender`, which has followed the relay's latest loss.
    pub(super) fn apply_heads(
        &mut self,
        sender: DeviceId,
        state: HeadsState,
        source: Source,
        context: &mut Context,
    ) -> StorageResult {
        self.record_imported_answer(sender);
        let is_relevant = match self.completeness.has_unconfirmed_heads() {
            true => self.completeness.awaits_confirmation(sender) || self.is_peer(sender, source),
            // Heads for its original do not cover what that has taken since.
            false => source.owner_id == self.identities.get_current_id(),
        };
        if !is_relevant {
            return Ok(());
        }
        let change = match state {
            HeadsState::Complete { lost_history } => {
                if self.reader.checkpoint.awaits_first_token() {
                    self.reader.checkpoint.handle_heads(source.epoch);
                }
                let (history, database) = (&mut self.history, &mut context.database);
                (self.completeness).handle_complete_heads(
                    (sender, lost_history),
                    history,
                    database,
                )?
            }
            _ => (self.completeness).handle_incomplete_heads(
                sender,
                state,
                self.import.get_heard_ids(),
            ),
        };
        if matches!(change, HeadsChange::Arrival | HeadsChange::Confirmation) {
            self.reader.checkpoint.handle_heads(source.epoch);
            self.repeat_drain_steps();
            // This status may have proven a copy's roster.
            self.record_imported_answer(sender);
        }
        match change {
            HeadsChange::None => {}
            HeadsChange::Arrival => {
                let peer_ids = self.group.iter().flat_map(|group| group.iterate_peer_ids());
                for peer_id in peer_ids.filter(|&id| self.peers.is_without_heads(id)) {
                    self.exchange
                        .schedule_full_status(peer_id, &mut context.timers);
                }
            }
            HeadsChange::Description | HeadsChange::Confirmation => {
                self.schedule_full_statuses(context)
            }
        }
        Ok(())
    }

    /// Reports a loss of unknown size if no member is left that could send or confirm the heads. All
    /// mailboxes are drained. Returns whether it has.
    pub(super) fn report_unavailable_heads(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let completeness = &self.completeness;
        let iterate_peer_ids = || {
            group
                .iterate_peer_ids()
                .filter(|&id| !self.repair.is_abandoned(id))
        };
        let is_unavailable = if completeness.has_unconfirmed_heads() {
            let mut member_ids = iterate_peer_ids().chain(self.changes.iterate_queued_additions());
            !member_ids.any(|id| completeness.awaits_confirmation(id))
        } else {
            !completeness.has_heads()
                && !completeness.awaits_original()
                && iterate_peer_ids()
                    .all(|id| self.peers.is_without_heads(id) && !self.peers.is_recovering(id))
        };
        if is_unavailable {
            let has_abandoned_peer = self.repair.has_abandoned_peer(group);
            if has_abandoned_peer
                && !(self.completeness).is_epoch_proven(group.own_id, &self.roster)
            {
                self.completeness.assume_epoch();
            }
            let (history, database) = (&mut self.history, &mut context.database);
            (self.completeness).handle_unavailable_heads(
                group.epoch,
                has_abandoned_peer,
                history,
                database,
            )?;
            self.schedule_full_statuses(context);
        }
        Ok(is_unavailable)
    }

    /// Reports a loss of unknown size if this device has discarded fragments whose sender can no longer name
    /// their records.
    pub(super) fn report_unnamed_records(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        let requests = &mut self.reassembly.head_requests;
        if self.completeness.has_heads()
            && requests.remove_former_members(group, |id| self.repair.is_abandoned(id))
        {
            let loss = (group.epoch, LossCause::NoMemberWithHeads);
            (self.completeness).report_lost_history(
                loss,
                &mut self.history,
                &mut context.database,
            )?;
        }
        Ok(())
    }

    /// Makes a full status for every peer due.
    pub(super) fn schedule_full_statuses(&mut self, context: &mut Context) {
        for peer_id in self.peers.iterate_peer_ids() {
            self.exchange
                .schedule_full_status(peer_id, &mut context.timers);
        }
    }
}
