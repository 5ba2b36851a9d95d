//! The blobs that must wait for a deletion in quarantine, although their streams have continued after it.
//!
//! A restored app can repeat a deleted blob. The repetition is a `Duplicate` only once that deletion has taken effect,
//! so it stays an orphan until then.

use std::collections::BTreeSet;

use super::{DeletionList, History, StoredRecord};
use crate::base::database::{Database, Table};
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::roster::Roster;
use crate::transport::context::Context;

/// The start of the payload hash and of the record hash of each listed record that is not applied. It is not stored.
#[derive(Default)]
pub(crate) struct ListedHashes(BTreeSet<(u64, u64)>);

impl ListedHashes {
    pub fn insert_list(&mut self, list: &DeletionList, database: &mut Database) -> StorageResult {
        for (id, hash) in list.iterate_hashes() {
            // Otherwise the repetition is a `Duplicate` already.
            if StoredRecord::load(Table::Record, id, database)?.is_none() {
                self.0.insert(get_prefixes(&hash, id));
            }
        }
        Ok(())
    }

    /// Returns whether `record` repeats a listed one, and is not listed itself.
    pub(super) fn is_repeated_by(&self, record: &StoredRecord) -> bool {
        let entry @ (hash, _) = get_prefixes(&record.payload_hash, record.id);
        self.0.range((hash, 0)..=(hash, u64::MAX)).next().is_some() && !self.0.contains(&entry)
    }
}

impl History {
    /// Applies the orphans that no longer repeat one of [`Self::listed_hashes`].
    pub fn retry_repetitions(&mut self, roster: &Roster, context: &mut Context) -> StorageResult {
        let streams = (self.iterate_streams()).filter(|stream| stream.orphan_count > 0);
        for (author, last_seq) in
            Vec::from_iter(streams.map(|stream| (stream.author, stream.get_highest_seq())))
        {
            self.apply_orphans(author, 0, last_seq, roster, context)?;
        }
        Ok(())
    }
}

fn get_prefixes(payload_hash: &[u8], id: RecordId) -> (u64, u64) {
    let get_prefix = |hash: &[u8]| u64::from_be_bytes(std::array::from_fn(|index| hash[index]));
    (get_prefix(payload_hash), get_prefix(&id.position.hash.0))
}
