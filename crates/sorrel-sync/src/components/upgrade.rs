//! What the components do for a device of format version 1, once its import has ended.
//!
//! That version left no tokens, so the device may be a backup whose original has taken blobs. Its
//! heads are *unconfirmed* until another member with heads has sent a full status.

use super::Components;
use crate::context::Context;
use crate::group::Group;
use crate::identity::DeviceId;
use crate::message::HeadsState;
use crate::reader::Source;
use crate::storage::StorageResult;

impl Components {
    /// Makes the heads unconfirmed if 0.2.0 has imported them, and no peer has sent a full status.
    pub fn migrate_imported_heads(&mut self) {
        let has_inventory = |id| self.liveness.get_inventory_epoch(id).is_some();
        if crate::import::is_imported_group(&self.roster)
            && self.history.has_heads()
            && !self.liveness.iterate_peer_ids().any(has_inventory)
        {
            let peer_ids = self.liveness.iterate_peer_ids();
            let imported_ids = peer_ids.filter(|&id| self.roster.was_member(id, 0));
            self.import.await_confirmation(imported_ids.collect());
        }
    }

    /// Applies the `state` of a full status from `sender` to unconfirmed heads.
    pub(super) fn apply_confirmation(
        &mut self,
        sender: DeviceId,
        state: HeadsState,
        source: Source,
        context: &mut Context,
    ) -> StorageResult {
        let awaited_ids = self.import.get_awaited_ids();
        if awaited_ids.is_empty()
            || !(awaited_ids.contains(&sender) || self.is_peer(sender, source))
        {
            return Ok(());
        }
        let lost_history_epoch = match state {
            HeadsState::Complete { lost_history_epoch } => lost_history_epoch,
            HeadsState::Unconfirmed => None,
            HeadsState::Recovering { .. } if !self.repair.is_mailbox_lost() => return Ok(()),
            // The status names all that `sender` has, and proves nothing about the other members.
            HeadsState::Recovering { .. } | HeadsState::Missing => {
                if !self.import.record_answer(sender) {
                    return Ok(());
                }
                None
            }
        };
        self.reader.record_heads(source.epoch);
        // The gaps that these heads reveal are reported, and requested, at once.
        self.was_drained = false;
        self.confirm_heads(lost_history_epoch, context)
    }

    /// Reports a loss of unknown size if every member that could have confirmed the heads is removed.
    /// All mailboxes are drained. Returns whether it has.
    pub(super) fn abandon_confirmation(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let awaited_ids = self.import.get_awaited_ids();
        let is_abandoned = !awaited_ids.is_empty()
            && !group.iterate_peer_ids().any(|id| awaited_ids.contains(&id));
        if is_abandoned {
            self.confirm_heads(Some(group.epoch), context)?;
        }
        Ok(is_abandoned)
    }

    fn confirm_heads(
        &mut self,
        lost_history_epoch: Option<u64>,
        context: &mut Context,
    ) -> StorageResult {
        self.import.await_confirmation(Default::default());
        for peer_id in self.liveness.iterate_peer_ids() {
            self.exchange.announce(peer_id, &mut context.timers);
        }
        self.history
            .accept_heads(lost_history_epoch, &mut context.database)
    }
}
