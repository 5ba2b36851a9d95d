//! The idempotency keys that this storage has used. They never expire.

use sorrel_wire::keys::derive_bytes;

use crate::base::blob_index::IndexEntry;
use crate::base::database::{Database, Key, Table};
use crate::base::identities::Identities;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;

/// The hash of an idempotency key, as a key of [`Table::SendKey`].
#[derive(Clone, Copy)]
pub(super) struct SendKey(Key);

impl SendKey {
    /// The hash is keyed, because storage keys may be visible in an encrypted store.
    pub fn derive(identities: &Identities, key: &str) -> Self {
        let secret = identities
            .get_first()
            .derive_secret("send key", key.as_bytes());
        let hash = derive_bytes::<16>("send key index", &[&secret.0]);
        Self(Key::new(Table::SendKey).with_bytes(&hash))
    }

    /// Returns the key of the blob `index` of a packed send.
    pub fn with_index(self, index: usize) -> Self {
        Self(self.0.with_integer(index as u64))
    }

    pub fn find_blob(self, database: &mut Database) -> StorageResult<Option<BlobId>> {
        let id = self.load_entry(database)?.iterate_blobs().next();
        id.map_or_else(|| database.get(self.0), |id| Ok(Some(id)))
    }

    pub fn insert_blob(self, id: BlobId, database: &mut Database) -> StorageResult {
        self.load_entry(database)?.insert_blob(id, database)
    }

    fn load_entry(self, database: &mut Database) -> StorageResult<IndexEntry> {
        let digest = derive_bytes("send key digest", &[&self.0]);
        IndexEntry::load(Table::SendKeyIndex, digest, database)
    }
}

/// Moves up to `max_count` keys of earlier releases into the index. Returns whether none is left.
pub(super) fn pack_old_keys(max_count: usize, database: &mut Database) -> StorageResult<bool> {
    for _ in 0..max_count {
        let Some((key, id)) = database.take_first(Key::new(Table::SendKey))? else {
            return Ok(true);
        };
        SendKey(key).insert_blob(id, database)?;
    }
    Ok(false)
}
