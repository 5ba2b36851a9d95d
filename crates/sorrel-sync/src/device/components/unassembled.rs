//! What a process does with drained mailboxes while a received message is too large for it.
//!
//! It does not know that message's records. So it says and serves what it has, and never says that it
//! lacks a record or that it has named every head.

use super::Components;
use crate::base::storage::StorageResult;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    pub(super) fn run_unassembled(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        self.transfers
            .plan_answers(None, false, (&self.history, &self.outbox), context)?;
        self.send_transfers(group, context)?;
        for peer_id in group.iterate_peer_ids() {
            let plan = self.exchange.plan_interim_status(peer_id, &context.timers);
            self.send_status(peer_id, plan, group, context)?;
        }
        Ok(())
    }
}
