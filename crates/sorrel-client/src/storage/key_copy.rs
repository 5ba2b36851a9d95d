//! A second B-tree of the entries' keys, which shows an entry that a damaged index page hides.
//!
//! A checksum covers only a row that is found. So each answer that implies the absence of a key is compared with
//! this tree, which shares no page with the index.

use sorrel_sync::StorageError;

use super::integrity::describe_damage;
use super::{SqliteStorage, convert_error};

/// The insertion of a key that the index hides violates the primary key.
pub(super) const CREATE_KEY_COPY: &str = "
    CREATE TABLE IF NOT EXISTS key_copy (key BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TRIGGER IF NOT EXISTS key_copy_insert AFTER INSERT ON entries BEGIN
        INSERT INTO key_copy VALUES (new.key);
    END;
    CREATE TRIGGER IF NOT EXISTS key_copy_delete AFTER DELETE ON entries BEGIN
        DELETE FROM key_copy WHERE key = old.key;
    END;
";

impl SqliteStorage {
    /// Follows a search of the index that has not found `key`.
    pub(super) fn verify_absence(&self, key: &[u8]) -> Result<(), StorageError> {
        self.verify_scanned_keys(key, &build_successor(key), 1, &[])
    }

    /// Requires that `keys` are the first `limit` keys from `start` to before `end`.
    pub(super) fn verify_scanned_keys(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        keys: &[&[u8]],
    ) -> Result<(), StorageError> {
        if !self.is_migrated() {
            self.verify_adjacent_keys(start)?;
            return (keys.last().filter(|_| keys.len() < limit)).map_or(Ok(()), |key| {
                self.verify_adjacent_keys(&build_successor(key))
            });
        }
        let read_keys = || -> rusqlite::Result<Vec<Vec<u8>>> {
            (self.connection)
                .prepare_cached(
                    "SELECT key FROM key_copy WHERE key >= ?1 AND key < ?2 ORDER BY key",
                )?
                .query_map([start, end], |row| row.get(0))?
                .take(limit)
                .collect()
        };
        match read_keys().map_err(convert_error)? == keys {
            true => Ok(()),
            false => Err(describe_difference()),
        }
    }
}

pub(super) fn describe_difference() -> StorageError {
    describe_damage("the index differs from the copy of its keys")
}

fn build_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
