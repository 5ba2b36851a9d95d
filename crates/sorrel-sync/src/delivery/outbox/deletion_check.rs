//! A deletion is uploaded only once the relay has confirmed its [marker](crate::delivery::deletion_markers), and a
//! token that follows its signature, also in a transfer.
//!
//! A node that is cut off would store it after the removal of this device. Without a marker snapshot, which a remover
//! of release 0.4.0 omits, a recipient may be unable to tell that from a `sent` one.

use std::collections::BTreeMap;

use super::{Outbox, OwnStream};
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, RecordId};
use crate::delivery::deletion_markers::MarkerWrite;
use crate::history::History;
use crate::mailbox::reader::{Reader, Ticket};

#[derive(Default)]
pub(super) struct DeletionCheck {
    /// By own ID: the last record that was signed while the mailbox had no seal.
    checked_seqs: BTreeMap<DeviceId, u64>,
    /// The outstanding token, and the heads at its request.
    ticket: Option<(Ticket, BTreeMap<DeviceId, u64>)>,
    /// It belongs to `ticket`.
    marker_write: MarkerWrite,
    is_needed: bool,
}

impl Outbox {
    /// Starts a check, and so a write of the markers, unless one is running.
    pub fn start_deletion_check(&mut self, history: &History, reader: &mut Reader) {
        self.deletion_check.is_needed = true;
        (self.deletion_check).request_token(&self.stored.streams, history, reader);
    }

    /// Returns the write of the markers for which deletions wait.
    pub fn get_marker_write(&mut self) -> Option<&mut MarkerWrite> {
        let check = &mut self.deletion_check;
        check.is_running().then_some(&mut check.marker_write)
    }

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

    /// The checked deletions need markers again if this device has a new ID.
    pub fn cancel_ticket(&mut self) {
        self.ticket = None;
        self.checked_seqs.clear();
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
        if let MarkerWrite::Confirmed = self.marker_write
            && let Some((_, seqs)) =
                (self.ticket).take_if(|(ticket, _)| reader.is_confirmed(*ticket))
        {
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
            self.marker_write = MarkerWrite::Unstarted;
        }
    }
}
