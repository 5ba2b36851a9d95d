//! Subscriptions: credit, pushes in random order, and acks.

use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, ChannelHeader, Context, PushChain, Sealed};
use sorrel_wire::frame::{DownstreamBody, MAX_OPEN_SUBSCRIPTIONS, Tag};
use sorrel_wire::mailbox::{
    Ack, MAX_BATCH_CELLS, MAX_BATCH_IDS, MAX_CREDIT_CELLS, Push, SubscribeRequest,
};
use sorrel_wire::{CellId, MailboxId};

use super::{ModelRelay, RelayAction, build_transmit};
use crate::simulate::network::ConnectionId;

pub(super) struct Subscription {
    mailbox_id: MailboxId,
    channel: Rc<Channel>,
    request_nonce: Nonce,
    push_chain: PushChain,
    credit_cells: u32,
    /// Cells to push. It is drained in random order.
    pending_ids: Vec<CellId>,
    is_caught_up: bool,
}

impl ModelRelay {
    pub(super) fn open_subscription(
        &mut self,
        key: (ConnectionId, Tag),
        header: ChannelHeader,
        sealed: Sealed,
    ) {
        let channel = self.open_channel(header);
        let request_nonce = sealed.nonce;
        let request: SubscribeRequest = channel
            .open(Context::Subscribe, sealed)
            .expect("a device sent a subscribe request that does not open");
        let mailbox_id = request.authorization.derive_write_key().derive_mailbox_id();
        let subscription = Subscription {
            mailbox_id,
            channel,
            request_nonce,
            push_chain: PushChain::new(request_nonce),
            credit_cells: request.credit_cells.min(MAX_CREDIT_CELLS),
            pending_ids: self.mailboxes.list_cell_ids(mailbox_id),
            is_caught_up: false,
        };
        let previous = self.subscriptions.insert(key, subscription);
        assert!(previous.is_none(), "a device reused a tag");
        let connection_keys = (key.0, Tag(0))..=(key.0, Tag(u64::MAX));
        let open_count = self.subscriptions.range(connection_keys).count();
        assert!(
            open_count <= MAX_OPEN_SUBSCRIPTIONS,
            "open_count={open_count}"
        );
        self.push_cells(key, &[]);
    }

    pub(super) fn handle_ack(&mut self, now: Duration, key: (ConnectionId, Tag), sealed: Sealed) {
        let Some(subscription) = self.subscriptions.get_mut(&key) else {
            return;
        };
        let request_nonce = subscription.request_nonce;
        let ack: Ack = (subscription.channel)
            .open(Context::Ack { request_nonce }, sealed)
            .expect("a device sent an ack that does not open");
        assert!(ack.cell_ids.len() <= MAX_BATCH_IDS, "oversize ack");
        let credit_cells = subscription.credit_cells.saturating_add(ack.credit_cells);
        subscription.credit_cells = credit_cells.min(MAX_CREDIT_CELLS);
        let mailbox_id = subscription.mailbox_id;
        self.actions
            .push_back(RelayAction::Acked(mailbox_id, ack.cell_ids.clone()));
        if !self.rng.random_bool(self.faults.lost_ack) {
            for cell_id in ack.cell_ids {
                self.remove_cell(now, mailbox_id, cell_id);
            }
        }
        self.push_cells(key, &[]);
    }

    /// Adds `new_ids` to the pending cells of a subscription, and pushes as far as its credit goes.
    fn push_cells(&mut self, key: (ConnectionId, Tag), new_ids: &[CellId]) {
        let subscription = self.subscriptions.get_mut(&key).expect("it is open");
        subscription.pending_ids.extend(new_ids);
        loop {
            let mut cells = Vec::new();
            while cells.len() < MAX_BATCH_CELLS
                && subscription.credit_cells > 0
                && !subscription.pending_ids.is_empty()
            {
                let index = self.rng.random_range(0..subscription.pending_ids.len());
                let cell_id = match self.rng.random_bool(self.faults.duplicate_push) {
                    true => subscription.pending_ids[index],
                    false => subscription.pending_ids.swap_remove(index),
                };
                if let Some(cell) = self.mailboxes.get_cell(subscription.mailbox_id, cell_id) {
                    subscription.credit_cells -= 1;
                    cells.push(cell);
                }
            }
            let is_caught_up = !subscription.is_caught_up && subscription.pending_ids.is_empty();
            if cells.is_empty() && !is_caught_up {
                return;
            }
            subscription.is_caught_up |= is_caught_up;
            let push = Push {
                cells,
                is_caught_up,
                ..Push::default()
            };
            let sealed = (subscription.push_chain)
                .seal_push(|context| subscription.channel.seal(context, &push, &mut self.rng));
            self.actions
                .push_back(build_transmit(key, DownstreamBody::Push(sealed)));
        }
    }

    pub(super) fn push_new_cells(&mut self, mailbox_id: MailboxId, new_ids: &[CellId]) {
        let subscriptions = self.subscriptions.iter();
        let keys: Vec<_> = subscriptions
            .filter(|(_, subscription)| subscription.mailbox_id == mailbox_id)
            .map(|(key, _)| *key)
            .collect();
        for key in keys {
            self.push_cells(key, new_ids);
        }
    }
}
