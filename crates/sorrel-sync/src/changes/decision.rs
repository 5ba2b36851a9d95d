//! A slot that orders the rejection of a change and its acceptance under a new ID.
//!
//! A process that finds its clone's token takes a new ID, and still makes the changes that it has requested. If
//! both were resumed from one snapshot of memory, that clone has requested them too, and may have rejected them.

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::WriteOperation;

use crate::roster::membership::get_slot_value;
use crate::roster::{ChangeId, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Decision {
    /// A clone may claim the change under a new ID, so only a revocation rejects it.
    Accepted,
    /// No clone claims the change under a new ID.
    Rejected,
}

/// This process's last claim of a decision slot.
#[derive(Default)]
pub(super) struct DecisionClaim {
    change_id: Option<ChangeId>,
    requests: Requests,
    winner: Option<Decision>,
}

impl DecisionClaim {
    /// Claims the slot of the change `id` for `decision`. Returns the winner, once the relay has answered.
    pub fn poll_winner(
        &mut self,
        id: ChangeId,
        decision: Decision,
        context: &mut Context,
    ) -> Option<Decision> {
        let slot = Slot::for_decision(id);
        if self.change_id.replace(id) != Some(id) {
            let claim = WriteOperation::ClaimSlot(slot.seal(&decision));
            (self.requests, self.winner) = (Requests::new(&slot.get_address(), claim), None);
        }
        if self.winner.is_none() {
            let value = self.requests.poll(context)?.pop().and_then(get_slot_value);
            let winner = value.and_then(|value| slot.open(&value));
            self.winner = winner.or(Some(Decision::Rejected));
        }
        self.winner
    }
}
