//! Detection of damaged entries. SQLite has no checksums of its own.

use rusqlite::Row;
use sorrel_sync::StorageError;

use super::{SqliteStorage, convert_error};

/// Compares the keys on both sides of `?1` in the index with those in the table.
const CHECK_ADJACENT_KEYS: &str = "
    SELECT (
        SELECT key IS (SELECT row.key FROM entries AS row WHERE row.rowid = entries.rowid)
        FROM entries WHERE key >= ?1 ORDER BY key LIMIT 1
    ) IS NOT 0 AND (
        SELECT key IS (SELECT row.key FROM entries AS row WHERE row.rowid = entries.rowid)
        FROM entries WHERE key < ?1 ORDER BY key DESC LIMIT 1
    ) IS NOT 0
";

/// A row of `entries`.
pub(super) struct StoredEntry {
    pub key: Vec<u8>,
    value: Vec<u8>,
    /// `None` if the value was written with schema version 1, and the migration has omitted it.
    checksum: Option<i64>,
}

impl StoredEntry {
    /// `row` has all columns of either schema version.
    pub fn from_row(row: &Row) -> rusqlite::Result<Self> {
        let has_checksum = row.as_ref().column_count() > 2;
        Ok(Self {
            key: row.get(0)?,
            value: row.get(1)?,
            checksum: if has_checksum { row.get(2)? } else { None },
        })
    }

    /// Returns the value, which is expected to be that of `key`.
    pub fn into_verified_value(self, key: &[u8]) -> Result<Vec<u8>, StorageError> {
        match self.checksum {
            Some(checksum) if checksum != compute_checksum(key, &self.value) => {
                Err(describe_damage("the checksum of an entry does not match"))
            }
            _ => Ok(self.value),
        }
    }
}

pub(super) fn compute_checksum(key: &[u8], value: &[u8]) -> i64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(key.len() as u64).to_be_bytes());
    let hash = hasher.update(key).update(value).finalize();
    i64::from_be_bytes(hash.as_bytes().as_chunks().0[0])
}

impl SqliteStorage {
    /// Requires that a search for `key` has missed no entry. A damaged key in the index hides its own entry,
    /// and can hide others, but a search that it has misled ends beside it. Unlike the
    /// [copy of the keys](super::key_copy), this works before the migration, and misses dropped cells.
    pub(super) fn verify_adjacent_keys(&self, key: &[u8]) -> Result<(), StorageError> {
        let are_intact: bool = (self.connection.prepare_cached(CHECK_ADJACENT_KEYS))
            .and_then(|mut statement| statement.query_one([key], |row| row.get(0)))
            .map_err(convert_error)?;
        let describe = || describe_damage("a key differs between the index and the table");
        are_intact.then_some(()).ok_or_else(describe)
    }
}

pub(super) fn describe_damage(cause: &str) -> StorageError {
    StorageError::Corrupt(format!("{cause} in {}", super::DATABASE_FILE_NAME))
}
