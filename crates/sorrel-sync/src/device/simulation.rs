//! Introspection and seeded bugs, with which the deterministic simulator checks the protocol.

use bytes::Bytes;
use rand::RngExt;
use sorrel_wire::{Cell, CellId, MailboxId};

use super::outbox::encode_original;
use super::{Device, RuntimeConfig};
use crate::database::{Key, Table};
use crate::envelope::{CellKey, CellSealer, MessageKind};
use crate::error::DeviceError;
use crate::history::StoredRecord;
use crate::identity::{DeviceId, Secret};
use crate::message::PayloadCopy;
use crate::parcel::{Parcel, ParcelKeys};
use crate::record::{RecordHeader, RecordId, compute_payload_hash};
use crate::storage::Storage;

/// A deliberate fault that the simulator's checks must catch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SeededBug {
    /// Counts every other member as a holder, whatever it has acknowledged.
    ReleaseOnOneHolder,
    /// Prunes records that a member has not acknowledged.
    PruneEarly,
}

/// The defect of a record that decrypts under its recipient's link key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Forgery {
    /// Its cell has a later format version.
    UnknownVersion,
    /// Its blob differs from the one that was signed.
    BadSignature,
}

/// What a device stores of a record in one of its streams.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AppliedRecord {
    /// The header and the blob.
    WithBlob,
    /// Only the header.
    Pruned,
}

/// Says what a cell that the device is about to append carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CellTrace {
    /// The cell.
    pub cell_id: CellId,
    /// Its record, or the last of several consecutive ones. `None` for a control cell.
    pub record: Option<RecordId>,
}

pub(super) struct Hooks {
    seeded_bug: Option<SeededBug>,
    edit_plaintext: Option<fn(&mut Vec<u8>)>,
    /// `None` until the first [`Device::take_cell_traces`], so other users pay nothing.
    traces: Option<Vec<CellTrace>>,
}

impl Hooks {
    pub fn new(runtime: &RuntimeConfig) -> Self {
        Self {
            seeded_bug: runtime.seeded_bug,
            edit_plaintext: runtime.edit_plaintext,
            traces: None,
        }
    }

    pub fn trace_parcel(
        &mut self,
        keys: &ParcelKeys,
        mailbox_id: &MailboxId,
        record: Option<RecordId>,
    ) {
        if let Some(traces) = &mut self.traces {
            let cell_ids = (0..keys.cell_count).map(|index| keys.derive_cell_id(index, mailbox_id));
            traces.extend(cell_ids.map(|cell_id| CellTrace { cell_id, record }));
        }
    }

    pub fn distort_plaintext(&self, plaintext: Bytes) -> Bytes {
        let Some(edit_plaintext) = self.edit_plaintext else {
            return plaintext;
        };
        let mut buffer = plaintext.into();
        edit_plaintext(&mut buffer);
        buffer.into()
    }

    pub fn distort_held_seq(&self, held_seq: u64, head_seq: u64) -> u64 {
        if self.seeded_bug == Some(SeededBug::ReleaseOnOneHolder) {
            head_seq
        } else {
            held_seq
        }
    }

    pub fn distort_prunable_seq(&self, prunable_seq: u64, head_seq: u64) -> u64 {
        if self.seeded_bug == Some(SeededBug::PruneEarly) {
            head_seq
        } else {
            prunable_seq
        }
    }
}

impl<S: Storage> Device<S> {
    /// Returns the traces since the last call. The first call starts tracing.
    pub fn take_cell_traces(&mut self) -> Vec<CellTrace> {
        self.simulation
            .traces
            .replace(Vec::new())
            .unwrap_or_default()
    }

    /// Returns whether the record and its blob are stored, applied or not.
    pub fn holds_record(&mut self, id: RecordId) -> Result<bool, DeviceError> {
        self.transact(|device| {
            let mut has_payload = device.is_spooled(id)?;
            for table in [Table::Record, Table::Orphan] {
                let record: Option<StoredRecord> =
                    device.database.get(Key::new(table).with_record(id))?;
                has_payload |= record.is_some_and(|record| record.has_payload());
            }
            Ok(has_payload)
        })
    }

    /// Returns the state of a record that is part of its stream, or `None` for any other.
    pub fn find_applied_record(
        &mut self,
        id: RecordId,
    ) -> Result<Option<AppliedRecord>, DeviceError> {
        self.transact(|device| {
            let record: Option<StoredRecord> = device
                .database
                .get(Key::new(Table::Record).with_record(id))?;
            Ok(record.map(|record| match record.has_payload() {
                true => AppliedRecord::WithBlob,
                false => AppliedRecord::Pruned,
            }))
        })
    }

    /// Iterates over the devices in the roster as of the last commit, each with whether this device
    /// treats it as a member.
    pub fn iterate_known_devices(&self) -> impl Iterator<Item = (DeviceId, bool)> {
        self.state.roster.iterate_devices().map(|(device_id, _)| {
            let peer = self.state.peers.get(&device_id);
            let is_member = self.state.roster.is_member(device_id);
            (
                device_id,
                is_member && peer.is_none_or(|peer| peer.is_recipient()),
            )
        })
    }

    /// Returns whether the roster has an entry, valid or not, in which `author` removes `target`.
    pub fn has_removal_entry(&self, author: DeviceId, target: DeviceId) -> bool {
        let mut entries = self.state.roster.get_entries().iter();
        entries.any(|entry| entry.author == author && entry.get_removed_id() == Some(target))
    }

    /// Returns the record of the own blob `seq`.
    pub fn get_blob_record_id(&mut self, seq: u64) -> Result<Option<RecordId>, DeviceError> {
        self.transact(|device| {
            if !(1..=device.get_own_head_seq()).contains(&seq) {
                return Ok(None);
            }
            let stream = &device.state.streams[&device.identity.device_id];
            Ok(Some(stream.read_record(&mut device.database, 0, seq)?.id))
        })
    }

    /// Builds a cell for the member `recipient` with a defective record at the position of the next
    /// own blob.
    pub fn forge_cell(&mut self, recipient: DeviceId, forgery: Forgery) -> Cell {
        const PAYLOAD: &[u8] = b"forged";
        let link_secret = self.state.peers[&recipient].link.get_sending_secret();
        let mut sealer = CellSealer::new(CellKey::new(link_secret, recipient));
        let mut payload_hash = compute_payload_hash(&[0; 16], PAYLOAD);
        match forgery {
            Forgery::UnknownVersion => sealer.version += 1,
            Forgery::BadSignature => payload_hash[0] ^= 1,
        }
        let parent = self.state.get_branch(self.get_own_branch_id()).head;
        let header =
            RecordHeader::sign(&self.identity, parent, PAYLOAD.len() as u32, &payload_hash);
        let segments = vec![
            encode_original(header, PayloadCopy::Attached([0; 16]), Secret([0; 32])).into(),
            PAYLOAD.into(),
        ];
        let parcel = Parcel::new(MessageKind::Records, Secret(self.rng.random()), segments);
        let (_, mailbox_id) = self.get_mailbox_of(recipient);
        parcel.seal_cell(0, &mailbox_id, &sealer, &mut self.rng)
    }
}
