//! The app's sends: each becomes a record of the own stream, and then `sent` and `delivered`.

use bytes::Bytes;
use sorrel_wire::keys::derive_bytes;

use super::Device;
use crate::database::{Key, Table};
use crate::error::DeviceError;
use crate::history::{Origin, StoredRecord};
use crate::record::{MAX_BLOB_BYTES, RecordHeader, compute_payload_hash, derive_payload_salt};
use crate::storage::{Storage, StorageError};

/// Longest idempotency key, in bytes of UTF-8.
pub const MAX_KEY_BYTES: usize = 1024;

/// How far one of the device's own blobs has come. It never moves back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlobState {
    /// It is in the outbox.
    Queued,
    /// Every recipient's copy of it and of all its predecessors is confirmed by the relay or
    /// acknowledged.
    Sent,
    /// Every recipient has acknowledged it.
    Delivered,
}

/// The result of [`Device::send`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SendReceipt {
    /// The blob's sequence number.
    pub seq: u64,
    /// Its current state.
    pub state: BlobState,
    /// The key was used before, and nothing new was sent.
    pub is_repeat: bool,
}

impl<S: Storage> Device<S> {
    /// Queues `data` for every other member. With a `key` that was used before, it sends nothing and
    /// reports the earlier blob.
    pub fn send(&mut self, key: Option<&str>, data: Bytes) -> Result<SendReceipt, DeviceError> {
        if data.len() > MAX_BLOB_BYTES {
            return Err(DeviceError::BlobTooLarge {
                blob_bytes: data.len(),
            });
        }
        if let Some(key) = key.filter(|key| key.len() > MAX_KEY_BYTES) {
            return Err(DeviceError::KeyTooLong {
                key_bytes: key.len(),
            });
        }
        self.transact(|device| {
            let index_key = key.map(|key| device.derive_send_key(key));
            if let Some(seq) = index_key
                .map(|key| device.database.get(key))
                .transpose()?
                .flatten()
            {
                return Ok(SendReceipt {
                    seq,
                    state: device.compute_blob_state(seq),
                    is_repeat: true,
                });
            }
            device.require_membership()?;
            let seq = device.append_own_record(key, data)?;
            if let Some(index_key) = index_key {
                device.database.put(index_key, &seq)?;
            }
            device.is_idle = false;
            Ok(SendReceipt {
                seq,
                state: BlobState::Queued,
                is_repeat: false,
            })
        })
    }

    /// Returns the state of the own blob `seq`, or `None` if there is none.
    pub fn get_blob_state(&mut self, seq: u64) -> Result<Option<BlobState>, DeviceError> {
        self.transact(|device| {
            let exists = (1..=device.get_own_head_seq()).contains(&seq);
            Ok(exists.then(|| device.compute_blob_state(seq)))
        })
    }

    pub(super) fn advance_blob_states(&mut self) {
        let head_seq = self.get_own_head_seq();
        if self.state.core.delivered_seq == head_seq || !self.is_member() {
            return;
        }
        let (mut sent_seq, mut delivered_seq) = (head_seq, head_seq);
        for (peer_id, _) in self.state.iterate_recipients() {
            sent_seq = sent_seq.min(self.get_outbox_seq(peer_id));
            delivered_seq = delivered_seq.min(self.get_delivered_seq(peer_id));
        }
        let core = &self.state.core;
        if sent_seq > core.sent_seq || delivered_seq > core.delivered_seq {
            let core = &mut *self.state.core;
            core.sent_seq = core.sent_seq.max(sent_seq);
            core.delivered_seq = core.delivered_seq.max(delivered_seq);
        }
    }

    fn append_own_record(&mut self, key: Option<&str>, data: Bytes) -> Result<u64, StorageError> {
        let parent = self.state.get_branch(self.get_own_branch_id()).head;
        let salt = derive_payload_salt(&self.identity, parent, &data);
        let payload_hash = compute_payload_hash(&salt, &data);
        let header = RecordHeader::sign(&self.identity, parent, data.len() as u32, &payload_hash);
        let record = StoredRecord {
            origin: Origin::Local(key.map(str::to_owned)),
            ..StoredRecord::new(header, payload_hash, Some(salt))
        };
        self.database
            .put_bytes(record.get_key(Table::Payload), data)?;
        self.apply_record(record, 0)?;
        Ok(parent.seq + 1)
    }

    /// The hash is keyed, because storage keys may be visible in an encrypted store.
    fn derive_send_key(&self, key: &str) -> Key {
        let secret = self.identity.derive_secret("send key", key.as_bytes());
        Key::new(Table::SendKey).with_bytes(&derive_bytes::<16>("send key index", &[&secret.0]))
    }

    fn compute_blob_state(&self, seq: u64) -> BlobState {
        match seq {
            _ if seq <= self.state.core.delivered_seq => BlobState::Delivered,
            _ if seq <= self.state.core.sent_seq => BlobState::Sent,
            _ => BlobState::Queued,
        }
    }
}
