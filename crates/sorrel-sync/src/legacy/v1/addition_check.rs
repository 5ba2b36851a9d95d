//! Finds out whether the log of a removed device has a member that its first entry lacks.
//!
//! Such a member cannot endorse that entry. Its join notice, which the removed device cannot forge, shows
//! that it has upgraded. Its welcome shows that it can no longer join another log.

use sorrel_wire::mailbox::WriteOperation;

use super::notices::{NoticeKind, NoticeReads};
use crate::base::identity::DeviceId;
use crate::roster::membership::get_slot_value;
use crate::roster::{GroupId, Roster, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

pub(super) enum AdditionCheck {
    ReadNotices(NoticeReads),
    ReadWelcomes(Requests),
}

impl AdditionCheck {
    pub fn new(group_id: GroupId, unlisted_ids: Vec<DeviceId>, roster: &Roster) -> Self {
        Self::ReadNotices(NoticeReads::new(
            NoticeKind::Join,
            group_id,
            unlisted_ids,
            roster,
        ))
    }

    /// Once all reads are answered, returns whether one of `unlisted_ids` has upgraded and has a welcome.
    pub fn poll_result(&mut self, roster: &Roster, context: &mut Context) -> Option<bool> {
        match self {
            Self::ReadNotices(reads) => {
                let mut requests = Requests::default();
                let signer_ids = reads.poll(roster, context)?.into_iter();
                for signer in signer_ids.filter_map(|id| roster.get_public_identity(id)) {
                    let address = Slot::for_welcome(signer).get_address();
                    requests.push(&address, WriteOperation::ReadSlot);
                }
                *self = Self::ReadWelcomes(requests);
                self.poll_result(roster, context)
            }
            Self::ReadWelcomes(requests) => {
                let mut responses = requests.poll(context)?.into_iter();
                Some(responses.any(|response| get_slot_value(response).is_some()))
            }
        }
    }
}
