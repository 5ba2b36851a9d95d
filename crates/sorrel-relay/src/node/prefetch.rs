//! Loads what a window of inputs will need into the CPU's cache. It changes no state.

use arrayvec::ArrayVec;
use prefetch_index::prefetch_index;
use sorrel_store::{Store, Update};

use super::{GatewayRequest, Input, Node};
use crate::message::{MailboxWrite, Operation, PeerMessage};
use crate::prefetch::{WINDOW_SIZE, prefetch_value};

impl<S: Store + 'static> Node<S> {
    /// Overlaps the cache misses of `inputs`, a few dozen that [`Self::handle_input`] gets next.
    pub fn prefetch_inputs(&self, inputs: &[Input]) {
        let subscriptions = &self.components.subscriptions;
        for input in inputs {
            if let Input::Peer(_, PeerMessage::Vote { request_id, .. }) = input {
                self.components.coordinator.prefetch_write(*request_id);
            }
        }
        let mut updates = ArrayVec::<_, { 2 * WINDOW_SIZE }>::new();
        let found_updates = inputs.iter().filter_map(|input| self.find_update(input));
        updates.extend(found_updates.take(updates.capacity()));
        for (update, _) in &updates {
            let shard = self.state.get_shard(&update.mailbox_id);
            prefetch_value(self.state.map.get_shard(shard));
            self.state.recent_changes.prefetch_shard(shard);
            subscriptions.prefetch_mailbox(&update.mailbox_id);
        }
        for (update, changes_record) in &updates {
            let shard = self.state.get_shard(&update.mailbox_id);
            prefetch_index(&self.state.map.get_shard(shard).replicas, 0);
            self.state.recent_changes.prefetch_next_entry(shard);
            self.state.store.prefetch_update(update);
            if *changes_record {
                self.state.store.prefetch_record(&update.mailbox_id);
            }
        }
    }

    /// Returns the update that `input` will probably apply to the store, and whether it changes the record.
    fn find_update<'a>(&self, input: &'a Input) -> Option<(Update<'a>, bool)> {
        match input {
            Input::Gateway(_, GatewayRequest::Write(_, write)) => convert_write(write),
            Input::Gateway(gateway_id, GatewayRequest::Ack(tag, ack)) => {
                let subscriptions = &self.components.subscriptions;
                let mailbox_id = subscriptions.find_mailbox_id((*gateway_id, *tag))?;
                Some((Update::from_removals(mailbox_id, &ack.cell_ids), true))
            }
            Input::Peer(_, PeerMessage::Write { write, .. }) => convert_write(write),
            Input::Peer(_, PeerMessage::Remove(removal)) => Some((
                Update::from_removals(removal.mailbox_id, &removal.cell_ids),
                true,
            )),
            _ => None,
        }
    }
}

fn convert_write(write: &MailboxWrite) -> Option<(Update<'_>, bool)> {
    let (append, remove) = write.operation.get_changes();
    let update = Update {
        remove,
        ..Update::from_appends(write.mailbox_id, append)
    };
    let is_marked = matches!(write.operation, Operation::MarkedAppend { .. });
    (append.len() + remove.len() > 0).then_some((update, is_marked))
}
