//! The blobs that the app has deleted or replaced, until a signed deletion lists them.
//!
//! A deletion is signed only once every own blob from before its call is `sent`. A member that erases a blob
//! therefore gets its replacement, whatever happens to this device. An app ignores a `Duplicate`, so a blob that may
//! be one replaces nothing.

use std::collections::VecDeque;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Key, Singleton, Table};
use crate::base::encoding::{Tagged, positional};
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{History, MAX_LISTED_RECORDS, StoredRecord};

/// Replaced blobs wait until they have this size or fill a deletion, because each deletion costs a cell per member.
const MAX_WAITING_BYTES: usize = 1024 * 1024;

#[derive(Default)]
pub(crate) struct DeletionQueue {
    stored: Cached<StoredDeletionQueue, Tagged>,
}

#[derive(Default, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct StoredDeletionQueue {
    #[n(0)]
    first_index: u64,
    /// The records from here on wait for further ones.
    #[n(1)]
    waiting_index: u64,
    #[n(2)]
    end_index: u64,
    #[n(3)]
    waiting_bytes: usize,
    /// The own deletions that are not `sent`, in order. The copies of their blobs are released then.
    #[cbor(n(4), with = "positional")]
    unsent_ids: VecDeque<RecordId>,
}

/// A value of [`Table::DeletionQueue`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct QueuedRecord {
    pub id: RecordId,
    /// The last own blob at the time of the call.
    pub last_own_id: Option<BlobId>,
    pub cause: DeletionCause,
}

/// The call that has queued a record. Version 4 has stored the first two variants as a `bool`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DeletionCause {
    Deletion,
    Replacement,
    /// A replacement by the `blob_count` own blobs through `last_own_id`, which have an idempotency key.
    KeyedReplacement {
        blob_count: u64,
    },
}

/// What [`DeletionQueue::pop_records`] must know about the own blobs.
pub(crate) struct OwnBlobs<'a> {
    pub history: &'a History,
    /// Whether all own blobs through one are `sent`.
    pub is_sent: &'a dyn Fn(BlobId) -> bool,
    /// The IDs of this directory and of its copies. Empty if it has had no copy.
    pub directory_ids: Vec<DeviceId>,
    /// The device has drained its mailboxes, knows the heads and awaits no blob.
    pub is_complete: bool,
}

impl DeletionQueue {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.stored).transfer_state(database, Singleton::DeletionQueue, direction)
    }

    /// Counts the records that wait only for own blobs to be `sent`.
    pub fn count_due(&self) -> u64 {
        self.stored.waiting_index - self.stored.first_index
    }

    /// Queues a blob of `payload_bytes`. If it is queued already, `record` may only take the place of a first request
    /// that is discarded. Apps repeat their replacements with every send, so those are stored only if `has_copy`.
    pub fn push_record(
        &mut self,
        record: QueuedRecord,
        payload_bytes: usize,
        has_copy: bool,
        database: &mut Database,
    ) -> StorageResult {
        let marker_key = Key::new(Table::QueuedRecord).with_record(record.id);
        if database.get::<()>(marker_key)?.is_some() {
            let later_key = Key::new(Table::LaterRequest).with_record(record.id);
            let later: Option<QueuedRecord> = database.get(later_key)?;
            let is_deletion = |record: QueuedRecord| record.cause == DeletionCause::Deletion;
            if (has_copy || is_deletion(record)) && !later.is_some_and(is_deletion) {
                database.put(later_key, &record)?;
            }
            return Ok(());
        }
        let stored = &mut *self.stored;
        database.put(marker_key, &())?;
        database.put(get_key(stored.end_index), &record)?;
        stored.end_index += 1;
        stored.waiting_bytes += payload_bytes;
        if stored.end_index - stored.waiting_index >= MAX_LISTED_RECORDS as u64
            || stored.waiting_bytes >= MAX_WAITING_BYTES
        {
            self.make_due();
        }
        Ok(())
    }

    pub fn make_due(&mut self) {
        (self.stored.waiting_index, self.stored.waiting_bytes) = (self.stored.end_index, 0);
    }

    /// Removes the records of the next deletion, if the own blobs through each one's call are `sent`.
    /// Returns those that are not erased yet, and whether they were replaced.
    pub fn pop_records(
        &mut self,
        own_blobs: &OwnBlobs,
        database: &mut Database,
    ) -> StorageResult<Option<(Vec<StoredRecord>, bool)>> {
        let first_index = self.stored.first_index;
        let end_index = first_index + self.count_due().min(MAX_LISTED_RECORDS as u64);
        if first_index == end_index {
            return Ok(None);
        }
        let is_sent = |record: &QueuedRecord| record.last_own_id.is_none_or(own_blobs.is_sent);
        if !is_sent(&database.get_required(get_key(end_index - 1))?) {
            return Ok(None);
        }
        let (mut records, mut is_replacement) = (Vec::new(), None);
        for index in first_index..end_index {
            let queued: QueuedRecord = database.get_required(get_key(index))?;
            let is_replaced = queued.cause != DeletionCause::Deletion;
            let is_repetition = own_blobs.check_repetition(&queued, database)?;
            // A request that has taken the place of a discarded one is older than those before it.
            let Some(is_repetition) = is_repetition.filter(|_| is_sent(&queued)) else {
                break;
            };
            if *is_replacement.get_or_insert(is_replaced) != is_replaced {
                break;
            }
            let later_key = Key::new(Table::LaterRequest).with_record(queued.id);
            let later: Option<QueuedRecord> = database.get(later_key)?;
            if later.is_some() {
                database.delete(later_key)?;
            }
            database.delete(get_key(index))?;
            database.delete(Key::new(Table::QueuedRecord).with_record(queued.id))?;
            self.stored.first_index += 1;
            if !is_repetition {
                let record = StoredRecord::load_applied(queued.id, database)?;
                records.extend((!record.is_erased()).then_some(record));
            } else if let Some(later) = later {
                self.push_record(later, 0, true, database)?;
                self.make_due();
            }
        }
        Ok(is_replacement.map(|is_replacement| (records, is_replacement)))
    }

    pub fn record_signed(&mut self, id: RecordId) {
        self.stored.unsent_ids.push_back(id);
    }

    /// Lists the own deletions that do not satisfy `is_sent`.
    pub fn list_unsent_ids(&self, is_sent: impl Fn(BlobId) -> bool) -> Vec<RecordId> {
        let ids = self.stored.unsent_ids.iter().copied();
        ids.filter(|&id| !is_sent(get_blob_id(id))).collect()
    }

    /// Returns each own deletion once, when it satisfies `is_sent`.
    pub fn pop_sent(&mut self, is_sent: impl Fn(BlobId) -> bool) -> Option<RecordId> {
        let id = *self.stored.unsent_ids.front()?;
        is_sent(get_blob_id(id)).then(|| self.stored.unsent_ids.pop_front())?
    }
}

impl OwnBlobs<'_> {
    /// Returns whether a member may mark a replacement of `record` as a `Duplicate`, or `None` until that is known.
    fn check_repetition(
        &self,
        record: &QueuedRecord,
        database: &mut Database,
    ) -> StorageResult<Option<bool>> {
        let (DeletionCause::KeyedReplacement { blob_count }, Some(last_id), [_, ..]) =
            (record.cause, record.last_own_id, &self.directory_ids[..])
        else {
            return Ok(Some(false));
        };
        if !self.is_complete {
            return Ok(None);
        }
        for seq in last_id.seq + 1 - blob_count..=last_id.seq {
            let id = BlobId { seq, ..last_id };
            if (self.history).may_be_repetition(id, &self.directory_ids, database)? {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }
}

fn get_key(index: u64) -> Key {
    Key::new(Table::DeletionQueue).with_integer(index)
}

fn get_blob_id(id: RecordId) -> BlobId {
    let (sender, seq) = (id.author, id.position.seq);
    BlobId { sender, seq }
}
