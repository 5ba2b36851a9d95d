//! A map from a digest to blobs, which never shrinks.
//!
//! A stored entry costs about 100 bytes beside its value, so the map is kept in pages. The key of a page is the
//! highest digest that it may have.

use std::collections::BTreeMap;

use crate::base::database::{Database, Key, Table};
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;

pub(crate) const DIGEST_BYTES: usize = 12;

/// A page of under 1 KB leaves little of a storage's own page unused.
const MAX_PAGE_ENTRY_COUNT: usize = 56;

/// Uniformly distributed.
pub(crate) type Digest = [u8; DIGEST_BYTES];

/// By sender: the digest and the sequence number of each blob.
pub(crate) type IndexPage = BTreeMap<DeviceId, Vec<(Digest, u64)>>;

/// One digest, and the page that has its blobs.
pub(crate) struct IndexEntry {
    table: Table,
    digest: Digest,
    page_key: Key,
    page: IndexPage,
}

impl IndexEntry {
    pub fn load(table: Table, digest: Digest, database: &mut Database) -> StorageResult<Self> {
        let prefix = Key::new(table);
        let mut pages = database.scan(prefix.with_bytes(&digest), prefix.get_prefix_end(), 1)?;
        let last_key = prefix.with_bytes(&[u8::MAX; DIGEST_BYTES]);
        let (page_key, page) = pages.pop().unwrap_or((last_key, IndexPage::new()));
        Ok(Self {
            table,
            digest,
            page_key,
            page,
        })
    }

    /// Iterates over the blobs with the digest.
    pub fn iterate_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.page.iter().flat_map(|(&sender, entries)| {
            let entries = entries.iter().filter(|(digest, _)| *digest == self.digest);
            entries.map(move |&(_, seq)| BlobId { sender, seq })
        })
    }

    pub fn insert_blob(mut self, id: BlobId, database: &mut Database) -> StorageResult {
        (self.page.entry(id.sender).or_default()).push((self.digest, id.seq));
        if self.page.values().map(Vec::len).sum::<usize>() > MAX_PAGE_ENTRY_COUNT {
            self.split_page(database)?;
        }
        database.put(self.page_key, &self.page)
    }

    /// Stores the lower half as a new page. Equal digests stay together.
    fn split_page(&mut self, database: &mut Database) -> StorageResult {
        let mut digests = Vec::from_iter(self.page.values().flatten().map(|&(digest, _)| digest));
        digests.sort_unstable();
        digests.dedup();
        let Some(&bound) = digests[..digests.len() / 2].last() else {
            return Ok(());
        };
        let mut lower = IndexPage::new();
        self.page.retain(|&sender, entries| {
            for entry in entries.extract_if(.., |(digest, _)| *digest <= bound) {
                lower.entry(sender).or_default().push(entry);
            }
            !entries.is_empty()
        });
        database.put(Key::new(self.table).with_bytes(&bound), &lower)
    }
}

#[cfg(test)]
mod tests {
    use sorrel_wire::keys::derive_bytes;

    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn finds_every_blob_after_splits_also_with_equal_and_extreme_digests() {
        let database: &mut Database = &mut Database::new(MemoryStorage::default());
        let mut expected = BTreeMap::<Digest, Vec<BlobId>>::new();
        for seq in 0..5000_u64 {
            let digest = match seq % 50 {
                0 => [0; DIGEST_BYTES],
                1 => [u8::MAX; DIGEST_BYTES],
                _ => derive_bytes("test", &[&(seq % 4000).to_be_bytes()]),
            };
            let sender = DeviceId([(seq / 2000) as u8; 16]);
            let entry = IndexEntry::load(Table::FirstBlob, digest, database).unwrap();
            entry.insert_blob(BlobId { sender, seq }, database).unwrap();
            expected
                .entry(digest)
                .or_default()
                .push(BlobId { sender, seq });
        }
        expected.insert([7; DIGEST_BYTES], Vec::new());

        for (digest, ids) in expected {
            let entry = IndexEntry::load(Table::FirstBlob, digest, database).unwrap();
            assert_eq!(Vec::from_iter(entry.iterate_blobs()), ids);
        }
    }
}
