//! The spool: small records, and fragments of small messages, that arrive before the mailbox is
//! drained.
//!
//! A backlog arrives in random order, and none of it may be applied before its end. As orphans and
//! incomplete messages, its cells would each need writes at random keys, so that every commit rewrote
//! most of the storage's index, and each record would need a signature check. The spool stores them
//! unchecked in a few buckets, which are sorted in memory at the end. To the protocol, they arrive
//! with the last cell of the drain.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::codec;

use super::Device;
use super::reassembly::{FragmentGroups, MessageId, Pieces};
use super::records::ArrivedRecord;
use crate::database::{Key, Table};
use crate::envelope::MessageKind;
use crate::record::RecordId;
use crate::state::SpoolCounters;
use crate::storage::{Storage, StorageError};

/// Twice a default mailbox. Beyond it, arrivals are stored as orphans and incomplete messages, which
/// is slower and discards duplicates, so a relay that replays cells cannot fill the storage.
pub(super) const MAX_SPOOL_BYTES: u64 = 128 * 1024 * 1024;

/// A larger blob is stored as an orphan at once, because writing it twice would cost more.
const MAX_SPOOLED_BLOB_BYTES: u32 = 4096;

/// Consecutive sequence numbers that are sorted together.
const RECORD_BUCKET_LENGTH: u64 = 2048;

/// A longer message gets several fragments per commit, which share an entry without the spool.
const MAX_SPOOLED_FRAGMENT_COUNT: u16 = 64;

/// The fragments of a default mailbox make 2 MiB per bucket.
const FRAGMENT_BUCKET_COUNT: u64 = 32;

/// Fragments or records of one bucket that are sorted at a time. It bounds the memory for a bucket
/// that a raised quota, duplicates or forks have overfilled.
const MAX_TAKEN_LENGTH: usize = 8192;

/// Fragments and records per commit: about 50 ms of work.
const STEP_LENGTH: usize = 4096;
const STEP_INTERVAL: Duration = Duration::from_millis(1);

impl<S: Storage> Device<S> {
    /// Moves the fragments of small, incomplete record messages from `groups` to the spool.
    pub(super) fn spool_fragments(
        &mut self,
        groups: &mut FragmentGroups,
    ) -> Result<(), StorageError> {
        let is_spooled = |id: &MessageId, pieces: &mut Pieces| {
            self.has_spool_room()
                && id.kind == MessageKind::Records
                && id.fragment_count <= MAX_SPOOLED_FRAGMENT_COUNT
                && pieces.len() < id.fragment_count.into()
        };
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        for (id, pieces) in groups.extract_if(.., is_spooled) {
            let bucket = id.message_id % FRAGMENT_BUCKET_COUNT;
            buckets.entry(bucket).or_default().push((id, pieces));
        }
        for (bucket, groups) in buckets {
            self.append_to_spool(Key::new(Table::FragmentSpool).with_integer(bucket), &groups)?;
        }
        Ok(())
    }

    /// Stores `arrived` for [`Self::store_spooled_records`].
    pub(super) fn spool_records(
        &mut self,
        arrived: Vec<ArrivedRecord>,
    ) -> Result<(), StorageError> {
        let is_spooled = |arrival: &ArrivedRecord| {
            self.has_spool_room() && arrival.record.header.payload_bytes <= MAX_SPOOLED_BLOB_BYTES
        };
        let (mut spooled, others): (Vec<_>, _) = arrived.into_iter().partition(is_spooled);
        spooled.sort_by_key(|arrival| arrival.record.id);
        let get_bucket = |arrival: &ArrivedRecord| get_bucket_key(arrival.record.id);
        for group in spooled.chunk_by(|first, second| *get_bucket(first) == *get_bucket(second)) {
            self.append_to_spool(get_bucket(&group[0]), &group)?;
        }
        self.store_records(others, false)
    }

    /// Applies a step of a long spool, so that no transaction grows with the backlog. Returns whether
    /// records remain; the mailbox then does not count as drained, and the next commit is due.
    ///
    /// Roster entries and their effects must share a commit with all records, so with any of them
    /// waiting it does nothing.
    pub(super) fn apply_spool_step(
        &mut self,
        arrived: &mut Vec<ArrivedRecord>,
    ) -> Result<bool, StorageError> {
        if self.state.core.spool.entry_count > 0 && !self.state.deferred.has_entries() {
            // It exceeds what has arrived, so the spool shrinks under any traffic.
            let budget = STEP_LENGTH + arrived.len();
            self.spool_records(std::mem::take(arrived))?;
            if !self.empty_spool(budget)? {
                self.subscriptions.is_emptying_spool = true;
                self.timers.wake_at(self.timers.now + STEP_INTERVAL);
            }
        }
        Ok(self.subscriptions.is_emptying_spool)
    }

    /// Empties the spool, and stores and applies its records with `arrived`, the last of the drain.
    pub(super) fn store_spooled_records(
        &mut self,
        arrived: Vec<ArrivedRecord>,
    ) -> Result<(), StorageError> {
        if self.state.core.spool.entry_count == 0 {
            return self.store_records(arrived, true);
        }
        self.spool_records(arrived)?;
        self.empty_spool(usize::MAX).map(drop)
    }

    /// Stops after the bucket that takes it to `budget` fragments and records. Returns whether the
    /// spool is empty.
    fn empty_spool(&mut self, mut budget: usize) -> Result<bool, StorageError> {
        while budget > 0 {
            let count_pieces = |(_, pieces): &(MessageId, Pieces)| pieces.len();
            let spooled_groups = self.take_bucket(Table::FragmentSpool, count_pieces)?;
            if !spooled_groups.is_empty() {
                let mut groups = FragmentGroups::new();
                for (id, pieces) in spooled_groups {
                    budget = budget.saturating_sub(pieces.len());
                    groups.entry(id).or_default().extend(pieces);
                }
                let records = self.open_messages(groups)?;
                self.spool_records(records)?;
                continue;
            }
            let records = self.take_bucket(Table::RecordSpool, |_| 1)?;
            if records.is_empty() {
                self.state.core.spool = SpoolCounters::default();
                return Ok(true);
            }
            budget = budget.saturating_sub(records.len());
            self.store_records(records, true)?;
        }
        Ok(false)
    }

    /// Removes and returns the items of the first bucket of `table`, up to [`MAX_TAKEN_LENGTH`].
    fn take_bucket<T: DeserializeOwned>(
        &mut self,
        table: Table,
        get_length: impl Fn(&T) -> usize,
    ) -> Result<Vec<T>, StorageError> {
        let (mut items, mut length, mut prefix) = (Vec::new(), 0, Key::new(table));
        while length < MAX_TAKEN_LENGTH
            && let Some((key, group)) = self.database.take_first::<Vec<T>>(prefix)?
        {
            prefix = Key::new(table).with_bytes(&key[1..key.len() - size_of::<u64>()]);
            length += group.iter().map(&get_length).sum::<usize>();
            items.extend(group);
        }
        Ok(items)
    }

    fn append_to_spool(&mut self, bucket: Key, value: &impl Serialize) -> Result<(), StorageError> {
        let (spool, encoded) = (&mut self.state.core.spool, codec::encode(value));
        let key = bucket.with_integer(spool.entry_count);
        spool.entry_count += 1;
        spool.size_bytes += encoded.len() as u64;
        self.database.put_bytes(key, encoded.into())
    }

    fn has_spool_room(&self) -> bool {
        self.state.core.spool.size_bytes < MAX_SPOOL_BYTES
    }

    /// Returns whether the spool has the record `id` with its blob.
    #[cfg(feature = "simulation")]
    pub(super) fn is_spooled(&mut self, id: RecordId) -> Result<bool, StorageError> {
        let groups: Vec<(_, Vec<ArrivedRecord>)> =
            self.database.scan_prefix(get_bucket_key(id), usize::MAX)?;
        let mut records = groups.iter().flat_map(|(_, group)| group);
        Ok(records.any(|arrival| arrival.record.id == id && arrival.record.has_payload()))
    }
}

fn get_bucket_key(id: RecordId) -> Key {
    Key::new(Table::RecordSpool)
        .with_device(id.author)
        .with_integer(id.position.seq / RECORD_BUCKET_LENGTH)
}
