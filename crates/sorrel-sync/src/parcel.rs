//! A parcel: one message for one recipient, as the cells that carry it.

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::{Cell, CellId, MailboxId, ReleaseKey};

use crate::envelope::{CellSealer, FRAGMENT_BYTES, FragmentHeader, MessageKind};
use crate::identity::Secret;

/// A message that is ready to be sealed.
pub(crate) struct Parcel {
    pub kind: MessageKind,
    pub keys: ParcelKeys,
    /// An encoded report for the padding of the last cell, or nothing.
    pub report: Bytes,
    /// The message, in pieces, so that all recipients share one buffer of a large blob.
    segments: Vec<Bytes>,
}

/// What it takes to probe or release a parcel's cells.
///
/// The secret also determines the message ID, so one secret is never used for two messages to the
/// same recipient, and an upload that is repeated or resumed produces the same cell IDs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ParcelKeys {
    pub secret: Secret,
    pub cell_count: usize,
}

impl Parcel {
    pub fn new(kind: MessageKind, secret: Secret, segments: Vec<Bytes>) -> Self {
        Self {
            kind,
            keys: ParcelKeys::new(secret, segments.iter().map(Bytes::len).sum()),
            report: Bytes::new(),
            segments,
        }
    }

    /// Returns the room for a report in the last cell.
    pub fn count_padding_bytes(&self) -> usize {
        self.keys.cell_count * FRAGMENT_BYTES - self.segments.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn seal_cell(
        &self,
        index: usize,
        mailbox_id: &MailboxId,
        sealer: &CellSealer,
        rng: &mut impl CryptoRng,
    ) -> Cell {
        let header = FragmentHeader {
            kind: self.kind,
            message_id: u64::from_be_bytes(derive_bytes("message id", &[&self.keys.secret.0])),
            index: index as u16,
            count: self.keys.cell_count as u16,
        };
        let is_last = index + 1 == self.keys.cell_count;
        let report = if is_last { &self.report[..] } else { &[] };
        let id = self.keys.derive_cell_id(index, mailbox_id);
        sealer.seal(id, header, &self.slice_fragment(index), report, rng)
    }

    fn slice_fragment(&self, index: usize) -> Vec<&[u8]> {
        let (mut skip_bytes, mut room_bytes) = (index * FRAGMENT_BYTES, FRAGMENT_BYTES);
        let mut slices = Vec::new();
        for segment in &self.segments {
            let start = skip_bytes.min(segment.len());
            let length = room_bytes.min(segment.len() - start);
            if length > 0 {
                slices.push(&segment[start..][..length]);
            }
            skip_bytes -= start;
            room_bytes -= length;
        }
        slices
    }
}

impl ParcelKeys {
    pub fn new(secret: Secret, message_bytes: usize) -> Self {
        Self {
            secret,
            cell_count: message_bytes.div_ceil(FRAGMENT_BYTES),
        }
    }

    pub fn derive_release_key(&self, index: usize, mailbox_id: &MailboxId) -> ReleaseKey {
        let index = (index as u32).to_be_bytes();
        ReleaseKey(derive_bytes(
            "release key",
            &[&self.secret.0, &mailbox_id.0, &index],
        ))
    }

    pub fn derive_cell_id(&self, index: usize, mailbox_id: &MailboxId) -> CellId {
        self.derive_release_key(index, mailbox_id)
            .derive_cell_id(mailbox_id)
    }

    pub fn iterate_release_keys(&self, mailbox_id: &MailboxId) -> impl Iterator<Item = ReleaseKey> {
        (0..self.cell_count).map(|index| self.derive_release_key(index, mailbox_id))
    }
}
