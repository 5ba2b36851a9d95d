//! A confirmed token, and then a drain.
//!
//! Of two clones that each pass one, at least one finds the other's token, and continues as a copy. A clone
//! that covers the token also has the decision, because that is stored first.

use super::ChangeAction;
use crate::mailbox::reader::{Reader, Ticket};
use crate::roster::{ChangeId, LogPosition};

/// What follows a [`Fence`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FencedStep {
    Claim,
    Rejection,
}

/// This process's last fence.
#[derive(Default)]
pub(super) struct Fence {
    subject: Option<(ChangeId, LogPosition, FencedStep)>,
    /// `None` once the drain is requested.
    ticket: Option<Ticket>,
}

impl Fence {
    /// Returns what `step` of the change `id` at `position` still needs, or `None` if it may follow. The caller
    /// calls it again only after a requested drain.
    pub fn drive(
        &mut self,
        (id, position): (ChangeId, LogPosition),
        step: FencedStep,
        reader: &mut Reader,
    ) -> Option<ChangeAction> {
        if self.subject.replace((id, position, step)) != Some((id, position, step)) {
            self.ticket = Some(reader.request_token());
        }
        if !reader.is_confirmed(self.ticket?) {
            return Some(ChangeAction::Wait);
        }
        self.ticket = None;
        Some(ChangeAction::Drain)
    }
}
