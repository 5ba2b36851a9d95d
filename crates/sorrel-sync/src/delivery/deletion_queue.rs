//! The blobs that the app has deleted or replaced, until a signed deletion lists them.
//!
//! A deletion is signed only once every own blob from before its call is `sent`. A member that erases a blob
//! therefore gets its replacement, whatever happens to this device.

use std::collections::{BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use sorrel_wire::codec;

use super::deletion_markers::MAX_MARKER_COUNT;
use crate::base::database::{Cached, Database, Direction, Key, Singleton, Table};
use crate::base::encoding::{Tagged, positional};
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{MAX_LISTED_RECORDS, StoredRecord};

/// Replaced blobs wait until they have this size or fill a deletion, because each deletion costs a cell per member.
const MAX_WAITING_BYTES: usize = 1024 * 1024;

/// The number of markers up to which earlier deletions keep theirs. Two such sets stay below [`MAX_MARKER_COUNT`].
pub(crate) const MAX_RECENT_COUNT: usize = MAX_MARKER_COUNT / 2 - 1;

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
    #[cbor(n(5), with = "positional")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_sent_id: Option<RecordId>,
    /// The own ID whose markers were last written, and their deletions.
    #[cbor(n(6), with = "positional")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    marked_ids: Option<(DeviceId, Vec<RecordId>)>,
    /// The last `sent` deletions of release 0.4.0, which name no previous one. `None` until they are looked up.
    #[cbor(n(7), with = "positional")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unchained_ids: Option<Vec<RecordId>>,
    /// The `sent` deletions before `last_sent_id`, at most [`MAX_RECENT_COUNT`], the newest last.
    #[cbor(n(8), with = "positional")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recent_ids: Option<Vec<RecordId>>,
}

/// A value of [`Table::DeletionQueue`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct QueuedRecord {
    pub id: RecordId,
    /// The last own blob at the time of the call.
    pub last_own_id: Option<BlobId>,
    pub is_replacement: bool,
}

/// The content of one deletion.
#[derive(Default)]
pub(crate) struct DeletionBatch {
    /// Those that are not erased yet.
    pub records: Vec<StoredRecord>,
    pub is_replacement: bool,
    /// The own blobs that replace `records`. Empty if release 0.4.0 has queued one of them.
    pub new_ids: BTreeSet<BlobId>,
}

impl DeletionQueue {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.stored).transfer_state(database, Singleton::DeletionQueue, direction)
    }

    pub fn has_queued(&self) -> bool {
        self.stored.first_index < self.stored.end_index
    }

    /// Counts the records that wait only for own blobs to be `sent`.
    pub fn count_due(&self) -> u64 {
        self.stored.waiting_index - self.stored.first_index
    }

    /// Queues a blob of `payload_bytes`, unless it is queued already. The `new_count` own records through its
    /// `last_own_id` replace it. A deletion supersedes a waiting replacement, whose content apps and archives may keep.
    pub fn push_record(
        &mut self,
        record: QueuedRecord,
        payload_bytes: usize,
        new_count: u64,
        database: &mut Database,
    ) -> StorageResult {
        let [mut marker_key, requeued_key] = get_marker_keys(record.id);
        if !record.is_replacement && has_marker(marker_key, database)? {
            marker_key = requeued_key;
        }
        if has_marker(marker_key, database)? {
            return Ok(());
        }
        let stored = &mut *self.stored;
        database.put(marker_key, &new_count)?;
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

    /// Removes the records of the next deletion, if the own blobs through each one's call satisfy `is_sent`.
    pub fn pop_records(
        &mut self,
        is_sent: impl Fn(BlobId) -> bool,
        database: &mut Database,
    ) -> StorageResult<Option<DeletionBatch>> {
        let first_index = self.stored.first_index;
        let end_index = first_index + self.count_due().min(MAX_LISTED_RECORDS as u64);
        if first_index == end_index {
            return Ok(None);
        }
        let last: QueuedRecord = database.get_required(get_key(end_index - 1))?;
        if !last.last_own_id.is_none_or(is_sent) {
            return Ok(None);
        }
        let (mut batch, mut has_unknown_count) = (DeletionBatch::default(), false);
        for index in first_index..end_index {
            let queued: QueuedRecord = database.get_required(get_key(index))?;
            // One packed send can have 700 blobs, so their number needs a bound too.
            let is_full = batch.new_ids.len() >= MAX_LISTED_RECORDS
                && (queued.last_own_id).is_some_and(|id| !batch.new_ids.contains(&id));
            if is_full || index > first_index && batch.is_replacement != queued.is_replacement {
                break;
            }
            batch.is_replacement = queued.is_replacement;
            database.delete(get_key(index))?;
            self.stored.first_index += 1;
            let [marker_key, requeued_key] = get_marker_keys(queued.id);
            let marker = database.get_required_bytes(marker_key)?;
            if has_marker(requeued_key, database)? {
                // Its second entry follows.
                database.delete(requeued_key)?;
                if queued.is_replacement {
                    continue;
                }
            } else {
                database.delete(marker_key)?;
            }
            let record = StoredRecord::load_applied(queued.id, database)?;
            if record.is_erased() {
                continue;
            }
            batch.records.push(record);
            match codec::decode::<u64>(&marker).ok().zip(queued.last_own_id) {
                Some((new_count, BlobId { sender, seq })) => {
                    let seqs = (1..=seq).rev().take(new_count as usize);
                    batch.new_ids.extend(seqs.map(|seq| BlobId { sender, seq }));
                }
                None => has_unknown_count = true,
            }
        }
        if has_unknown_count || !batch.is_replacement {
            batch.new_ids.clear();
        }
        Ok(Some(batch))
    }

    pub fn record_signed(&mut self, id: RecordId) {
        self.stored.unsent_ids.push_back(id);
    }

    pub fn has_unsent(&self) -> bool {
        !self.stored.unsent_ids.is_empty()
    }

    /// Lists the own deletions that do not satisfy `is_sent`.
    pub fn list_unsent_ids(&self, is_sent: impl Fn(BlobId) -> bool) -> Vec<RecordId> {
        let ids = self.stored.unsent_ids.iter().copied();
        ids.filter(|&id| !is_sent(id.into())).collect()
    }

    /// Returns each own deletion once, when it satisfies `is_sent`.
    pub fn pop_sent(&mut self, is_sent: impl Fn(BlobId) -> bool) -> Option<RecordId> {
        let id = *self.stored.unsent_ids.front()?;
        is_sent(id.into()).then(|| {
            let stored = &mut *self.stored;
            let recent_ids = stored.recent_ids.get_or_insert_default();
            recent_ids.extend(std::mem::replace(
                &mut stored.last_sent_id,
                stored.unsent_ids.pop_front(),
            ));
            recent_ids.drain(..recent_ids.len().saturating_sub(MAX_RECENT_COUNT));
            id
        })
    }

    pub fn get_recent_ids(&self) -> &[RecordId] {
        self.stored.recent_ids.as_deref().unwrap_or_default()
    }

    /// Returns the deletions whose markers the relay has confirmed for `own_id`.
    pub fn get_confirmed_ids(&self, own_id: DeviceId) -> &[RecordId] {
        match &self.stored.marked_ids {
            Some((device_id, ids)) if *device_id == own_id => ids,
            _ => &[],
        }
    }

    pub fn get_unchained_ids(&self) -> Option<&[RecordId]> {
        self.stored.unchained_ids.as_deref()
    }

    /// Takes all own deletions in the order of their signatures, once.
    pub fn adopt_deletions(&mut self, mut ids: Vec<RecordId>) {
        let stored = &mut *self.stored;
        ids.retain(|id| !stored.unsent_ids.contains(id));
        stored.last_sent_id = stored.last_sent_id.or(ids.last().copied());
        stored.unchained_ids = Some(ids.split_off(ids.len().saturating_sub(MAX_MARKER_COUNT)));
    }

    /// Notes that the relay may have lost the markers.
    pub fn clear_markers(&mut self) {
        self.stored.marked_ids = None;
    }

    pub fn record_markers(&mut self, own_id: DeviceId, ids: Vec<RecordId>) {
        self.stored.marked_ids = Some((own_id, ids));
    }

    /// Returns whether the last `sent` deletion has no marker of `own_id`. It then precedes the upgrade, a relay's loss,
    /// this ID or the second member, or is from the middle of a long series.
    pub fn lacks_marker(&self, own_id: DeviceId) -> bool {
        (self.stored.last_sent_id).is_some_and(|id| !self.get_confirmed_ids(own_id).contains(&id))
    }

    /// Lists the last own deletion that is `sent`, and the later ones.
    pub fn list_marked_ids(&self) -> Vec<RecordId> {
        let sent_ids = self.stored.last_sent_id.iter();
        sent_ids.chain(&self.stored.unsent_ids).copied().collect()
    }
}

fn get_marker_keys(id: RecordId) -> [Key; 2] {
    [Table::QueuedRecord, Table::RequeuedRecord].map(|table| Key::new(table).with_record(id))
}

fn has_marker(key: Key, database: &mut Database) -> StorageResult<bool> {
    Ok(database.storage.get(&key)?.is_some())
}

fn get_key(index: u64) -> Key {
    Key::new(Table::DeletionQueue).with_integer(index)
}
