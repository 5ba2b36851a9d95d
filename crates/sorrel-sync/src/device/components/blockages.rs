//! Begins an epoch, and so gives a member an empty mailbox, if cells that this device cannot release
//! block its blobs.
//!
//! Nothing is dropped: the owner still drains the full mailbox. Each such epoch lets the relay store one
//! more quota, so a device begins at most one per `release_after`.

use rand::RngExt;
use sorrel_wire::mailbox::RefusalReason;

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::history::BranchId;
use crate::roster::group::Group;
use crate::roster::{Change, ChangeId};
use crate::transport::context::Context;

impl Components {
    /// All mailboxes are drained, and the custody plan has started its releases.
    pub(super) fn unblock_mailboxes(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        let timers = &mut context.timers;
        for owner_id in group.iterate_peer_ids() {
            match self.is_mailbox_blocked(owner_id) {
                true => timers.start(
                    Timer::Blockage(owner_id),
                    context.timing.get_blockage_timeout(),
                ),
                false => timers.stop(Timer::Blockage(owner_id)),
            }
        }
        timers.take_expired(Timer::UnblockingCooldown);
        // The owner may have emptied its mailbox while this device slept.
        let is_due = group.iterate_peer_ids().any(|owner_id| {
            context.timers.is_expired(Timer::Blockage(owner_id))
                && self.outbox.has_recent_refusal(owner_id, context)
        });
        if is_due
            && !context.timers.is_set(Timer::UnblockingCooldown)
            && self.knows_heads()
            && self.can_claim_slot(context)
        {
            self.claim_empty_entry(context)?;
        }
        Ok(())
    }

    /// Runs at the start of an epoch. The cooldown begins here and not with the claim, which the next
    /// process must repeat if this one ends before the answer.
    pub(super) fn end_blockages(group: &Group, context: &mut Context) {
        for owner_id in group.iterate_peer_ids() {
            if context.timers.is_expired(Timer::Blockage(owner_id)) {
                (context.timers).start(Timer::UnblockingCooldown, context.timing.release_after);
            }
            context.timers.stop(Timer::Blockage(owner_id));
        }
    }

    pub(super) fn claim_empty_entry(&mut self, context: &mut Context) -> StorageResult {
        let change = (ChangeId(context.rng.random()), Change::Empty);
        (self.membership).propose(change, &self.roster, &self.identities, context)?;
        self.follow_log(context)
    }

    fn is_mailbox_blocked(&self, owner_id: DeviceId) -> bool {
        self.outbox.get_stored_refusal(owner_id) == Some(RefusalReason::MailboxQuota)
            && !self.releases.has_copies(owner_id)
            && !self.releases.has_answer(owner_id)
            && (self.transfers.has_filling_answer(owner_id)
                || self.has_released_all_cells(owner_id))
    }

    /// Returns whether a second holder keeps the refused blob, and every earlier cell of its stream is
    /// released. Otherwise a release can still make room, or the quota rightly bounds a sole holder's blobs.
    fn has_released_all_cells(&self, owner_id: DeviceId) -> bool {
        let Some(blob_id) = self.outbox.find_next_blob(owner_id, None, &self.history) else {
            return false;
        };
        let (id, previous_seq) = (BranchId::first(blob_id.sender), blob_id.seq - 1);
        let prefix = self.evictions.get_prefix_release(owner_id);
        let prefix = prefix.map(|release| (release.blob_id, release.cell_count));
        previous_seq <= self.history.get_watermarks(id, owner_id).get_settled_seq()
            && (self.outbox.get_partial_upload(owner_id)).is_none_or(|cells| prefix == Some(cells))
            && (self
                .build_holders()
                .list_kept(&self.history, id, owner_id, |_| true))
            .contains(&previous_seq)
    }
}
