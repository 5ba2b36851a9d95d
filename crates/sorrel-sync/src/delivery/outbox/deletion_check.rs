//! A deletion is uploaded only once the relay has confirmed a token that follows its signature, also in a transfer.
//!
//! A node that is cut off would store it after the removal of this device. A recipient cannot tell that from a `sent`
//! one if the remover has no heads.

use std::collections::BTreeMap;

use super::{Outbox, OwnStream};
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, RecordId};
use crate::history::History;
use crate::mailbox::reader::{Reader, Ticket};

#[derive(Default)]
pub(super) struct DeletionCheck {
    /// By own ID: the last record that was signed while the mailbox had no seal.
    checked_seqs: BTreeMap<DeviceId, u64>,
    /// The outstanding token, and the heads at its request.
    ticket: Option<(Ticket, BTreeMap<DeviceId, u64>)>,
    is_needed: bool,
}

impl Outbox {
    /// Keeps those of the own deletions `ids` that no transfer may have yet, and starts their check.
    pub fn retain_unchecked_deletions(
        &mut self,
        ids: &mut Vec<RecordId>,
        history: &History,
        reader: &mut Reader,
    ) {
        let (check, streams) = (&mut self.deletion_check, &self.stored.streams);
        check.poll_ticket(reader);
        ids.retain(|id| {
            let (sender, seq) = (id.author, id.position.seq);
            !check.admit_deletion(BlobId { sender, seq }, streams)
        });
        check.request_token(streams, history, reader);
    }
}

impl DeletionCheck {
    pub fn is_running(&self) -> bool {
        self.ticket.is_some()
    }

    pub fn cancel_ticket(&mut self) {
        self.ticket = None;
    }

    /// Returns whether the deletion `id` may be uploaded. Otherwise [`Self::request_token`] starts its check.
    pub fn admit_deletion(&mut self, id: BlobId, streams: &[OwnStream]) -> bool {
        let is_admitted = Some(&id.seq) <= self.checked_seqs.get(&id.sender)
            || (streams.iter())
                .any(|stream| stream.sender == id.sender && id.seq <= stream.sent_seq);
        self.is_needed |= !is_admitted;
        is_admitted
    }

    pub fn poll_ticket(&mut self, reader: &Reader) {
        if let Some((_, seqs)) = (self.ticket).take_if(|(ticket, _)| reader.is_confirmed(*ticket)) {
            self.checked_seqs = seqs;
        }
    }

    /// Requests a token if a deletion waits for one, and none is outstanding.
    pub fn request_token(&mut self, streams: &[OwnStream], history: &History, reader: &mut Reader) {
        if std::mem::take(&mut self.is_needed) && self.ticket.is_none() {
            let heads = streams
                .iter()
                .map(|stream| (stream.sender, stream.get_head_seq(history)));
            self.ticket = Some((reader.request_token(), heads.collect()));
        }
    }
}
