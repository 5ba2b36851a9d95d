//! What the components do after the relay has lost this device's mailbox.

use super::Components;
use crate::context::Context;
use crate::group::Group;
use crate::identity::DeviceId;
use crate::message::HeadsState;
use crate::reader::Checkpoint;
use crate::storage::StorageResult;

impl Components {
    /// Acts on a subscription that has reported no token, although it is to the mailbox of `checkpoint`.
    pub(super) fn handle_missing_token(&mut self, checkpoint: Checkpoint, context: &mut Context) {
        match checkpoint {
            Checkpoint::Token(epoch) => {
                // The relay has probably lost the mailboxes of the peers too, and the log.
                self.recovery
                    .record_loss(epoch, self.repair.is_mailbox_lost());
                self.repair.set_mailbox_lost(true);
                self.liveness.forget_inventories();
                self.replay.start_recovery(&self.roster);
                self.reader.request_token();
                for peer_id in self.liveness.iterate_peer_ids() {
                    self.outbox.rewind(peer_id);
                }
            }
            // Nobody else has had a key to write with.
            Checkpoint::Heads(_) if self.roster.iterate_listings().count() == 1 => return,
            // No ack has removed the status with the heads, so it arrives again unless it is lost.
            Checkpoint::Heads(_) => {
                self.history.forget_heads();
                self.reader.clear_checkpoint();
            }
        }
        // They may name older heads than the relay had.
        self.exchange.discard_uploads();
        context.session.discard_replies();
        for peer_id in self.liveness.iterate_peer_ids() {
            self.exchange.poll_fully(peer_id, &mut context.timers);
        }
    }

    /// Ends the recovery if the log is on the relay again. Every peer has sent a full status in this
    /// epoch, or is abandoned. Returns whether it has ended.
    pub(super) fn finish_recovery(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<bool> {
        if !self.repair.is_mailbox_lost() || self.replay.is_recovering() || self.roster.is_forked()
        {
            return Ok(false);
        }
        self.repair.set_mailbox_lost(false);
        self.advance_blob_states(group);
        let has_answered = |id| self.liveness.get_inventory_epoch(id) == Some(group.epoch);
        let is_complete = group.iterate_peer_ids().all(has_answered)
            && self.recovery.covers_former_members(&self.roster);
        // A device without heads gets such a report with them.
        if self.history.has_heads() && !is_complete {
            self.history
                .accept_heads(Some(group.epoch), &mut context.database)?;
        }
        for peer_id in group.iterate_peer_ids() {
            self.exchange.announce(peer_id, &mut context.timers);
        }
        Ok(true)
    }

    /// Returns what a full status says about the completeness of its heads.
    pub(super) fn compute_heads_state(&self, peer_id: DeviceId, group: &Group) -> HeadsState {
        let lost_history_epoch = self.history.get_lost_history_epoch();
        let head_requests = &self.reassembly.head_requests;
        if !self.history.has_heads() {
            HeadsState::Missing
        } else if self.repair.is_mailbox_lost() {
            HeadsState::Recovering {
                covers_former_members: lost_history_epoch.is_none()
                    && self.recovery.covers_former_members(&self.roster),
            }
        } else if !self.import.get_awaited_ids().is_empty() {
            HeadsState::Unconfirmed
        } else if head_requests.is_asking(peer_id, group.epoch) {
            HeadsState::Missing
        } else {
            HeadsState::Complete { lost_history_epoch }
        }
    }

    /// Iterates over the recovering peers from which this device expects its first heads.
    pub(super) fn iterate_awaited_recoveries(&self) -> impl Iterator<Item = DeviceId> {
        let peer_ids = self.recovery.get_recovering_ids().iter().copied();
        peer_ids.filter(|_| !self.history.has_heads())
    }

    /// While a recovery holds this device up, the silent members may be on another branch of the log.
    pub(super) fn request_fork_check(&mut self) {
        if self.repair.is_mailbox_lost() || self.iterate_awaited_recoveries().next().is_some() {
            self.replay.request_fork_check();
        }
    }
}
