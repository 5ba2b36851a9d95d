//! Every change of a mailbox passes here, so that its subscriptions learn of it.

use sorrel_store::{Applied, EntryState, StoreError, Update};
use sorrel_wire::{Cell, CellId, MailboxId};

use super::Subscriptions;
use crate::node::context::Context;
use crate::node::record::RecordState;

impl Subscriptions {
    /// Applies `update`, which is no ack, and pushes its new cells. A push does not wait for the
    /// fsync: a cell that its recipient has needs no other copy.
    pub fn apply_update(
        &mut self,
        context: &mut Context,
        update: Update<'_>,
    ) -> Result<Applied, StoreError> {
        let applied = context.store_update(update)?;
        if applied.removed_count > 0 {
            context.release_counts.record_release(&update.mailbox_id);
        }
        (self.subscriptions).edit_mailbox(&update.mailbox_id, |subscription| {
            subscription.forget_cells(update.remove);
            if applied.inserted_mask != 0 {
                let cells = applied.select_inserted(update.append);
                self.gateways.push_cells(context, subscription, cells);
            }
        });
        Ok(applied)
    }

    /// Pushes the new cells of an update that the store was too busy for. The other replicas may
    /// confirm it, and the subscribers would otherwise wait for anti-entropy.
    pub fn push_unstored_cells(
        &mut self,
        context: &mut Context,
        update: Update<'_>,
    ) -> Result<(), StoreError> {
        let mailbox_id = &update.mailbox_id;
        if self
            .subscriptions
            .select_mailbox(mailbox_id)
            .next()
            .is_none()
        {
            return Ok(());
        }
        let mut cells: Vec<&Cell> = Vec::new();
        for cell in update.append {
            if context.store.get_state(mailbox_id, &cell.id)? == EntryState::Absent
                && !update.remove.contains(&cell.id)
                && cells.iter().all(|other| other.id != cell.id)
            {
                cells.push(cell);
            }
        }
        self.subscriptions.edit_mailbox(mailbox_id, |subscription| {
            self.gateways
                .push_cells(context, subscription, cells.iter().copied());
        });
        Ok(())
    }

    /// Replaces the stored record `previous` and removes `acked_ids`, atomically. Reports the new
    /// tokens and a new seal.
    pub fn replace_record(
        &mut self,
        context: &mut Context,
        mailbox_id: MailboxId,
        previous: &RecordState,
        record: &RecordState,
        acked_ids: &[CellId],
    ) -> Result<(), StoreError> {
        let encoded = (record != previous).then(|| record.encode());
        if encoded.is_some() || !acked_ids.is_empty() {
            context.store_update(Update {
                record: encoded.as_ref(),
                ..Update::from_removals(mailbox_id, acked_ids)
            })?;
        }
        self.subscriptions
            .edit_mailbox(&mailbox_id, |subscription| {
                subscription.forget_cells(acked_ids);
                subscription.report_record(context, previous, record);
            });
        Ok(())
    }

    pub fn seal_mailbox(
        &mut self,
        context: &mut Context,
        mailbox_id: MailboxId,
    ) -> Result<(), StoreError> {
        let previous = context.load_record(&mailbox_id)?;
        let record = RecordState {
            is_sealed: true,
            ..previous.clone()
        };
        self.replace_record(context, mailbox_id, &previous, &record, &[])
    }
}
