//! The points at which the simulator and the fuzz targets observe and alter messages.

use bytes::Bytes;
use sorrel_wire::{CellId, MailboxId};

use crate::base::record::RecordId;
use crate::transport::outgoing::MessageKeys;
use crate::transport::session::Address;

/// Says what the cells of a message carry, which the device is about to append.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CellTrace {
    /// Their mailbox.
    pub mailbox_id: MailboxId,
    /// All cells of the message.
    pub cell_ids: Vec<CellId>,
    /// Its record, or the last of several consecutive ones.
    pub record_id: RecordId,
    /// Why the device uploads it.
    pub kind: UploadKind,
}

/// The kinds of messages that carry records.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UploadKind {
    /// A copy from the outbox.
    Original,
    /// Part of an answer to a repair request.
    Answer,
    /// A copy in the device's redeposit with that number.
    Redeposit(u64),
}

#[derive(Default)]
pub(crate) struct Hooks {
    pub plaintext_editor: Option<fn(&mut Vec<u8>)>,
    /// `None` until the first [`take_cell_traces`](crate::Device::take_cell_traces), so other users pay nothing.
    pub traces: Option<Vec<CellTrace>>,
    /// The deletions that this process has signed, while it has `traces`.
    pub deletion_ids: Vec<RecordId>,
    pub skips_deletion_check: bool,
}

impl Hooks {
    pub fn trace_message(
        &mut self,
        keys: &MessageKeys,
        address: &Address,
        record_id: RecordId,
        kind: UploadKind,
    ) {
        if let Some(traces) = &mut self.traces {
            let cell_ids = (0..keys.cell_count).map(|index| keys.derive_cell_id(index, address));
            traces.push(CellTrace {
                mailbox_id: address.mailbox_id,
                cell_ids: cell_ids.collect(),
                record_id,
                kind,
            });
        }
    }

    pub fn trace_deletion(&mut self, id: RecordId) {
        self.deletion_ids
            .extend(self.traces.is_some().then_some(id));
    }

    pub fn edit_plaintext(&self, plaintext: Bytes) -> Bytes {
        let Some(edit) = self.plaintext_editor else {
            return plaintext;
        };
        let mut buffer = plaintext.into();
        edit(&mut buffer);
        buffer.into()
    }
}
