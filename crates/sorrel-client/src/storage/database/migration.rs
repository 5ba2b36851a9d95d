//! The upgrade of a database from schema versions 1 and 2, whose entries are readable as they are.
//!
//! Version 1 has no checksums. Version 2 has them, and their digest, for the entries that were written since.
//! Neither has the copy of the keys. A database of the npm package 0.4.0 lacks only the digest.

use std::time::Duration;

use rusqlite::OptionalExtension;
use sorrel_sync::StorageError;

use super::copy_detection::CREATE_DIGEST;
use super::{PAGE_BYTES, SCHEMA_VERSION, SqliteStorage, convert_error};
use crate::storage::integrity::compute_checksum;
use crate::storage::key_copy::CREATE_KEY_COPY;

/// A larger value is a blob or its fragments, which a signed hash covers. Its checksum would need a rewrite
/// of all its pages, and more memory than a notification extension has.
const MAX_CHECKSUMMED_BYTES: u32 = 256 << 10;

/// The entries that one transaction rewrites.
const STEP_BYTES: usize = 1 << 20;

/// The keys that one transaction of the migration copies.
const STEP_KEY_COUNT: u32 = 16_384;

/// The migration adds up to about one in this many bytes of a database.
const GROWTH_RATIO: u64 = 4;

/// Until its migration, a database may exceed its size limit by this much. The first sync of a new release
/// stores more state, without which a full database could never be pruned.
const UPGRADE_ALLOWANCE_BYTES: u64 = 256 << 10;

/// A process that holds the lock for longer may be suspended, and `open` works beside that.
const LOCK_TIMEOUT: Duration = Duration::from_millis(200);

impl SqliteStorage {
    pub(in crate::storage) fn is_migrated(&self) -> bool {
        self.schema_version == SCHEMA_VERSION
    }

    /// Migrates only if that leaves [`UPGRADE_ALLOWANCE_BYTES`] below `max_database_bytes`.
    pub(super) fn migrate_within_limit(
        &mut self,
        max_database_bytes: Option<u64>,
    ) -> Result<(), StorageError> {
        self.limit_size(
            max_database_bytes.map(|bytes| bytes.saturating_sub(UPGRADE_ALLOWANCE_BYTES)),
        )?;
        // A full disk and a directory that another process has locked stay readable.
        let allowance_bytes = self
            .migrate_schema()
            .map_or(UPGRADE_ALLOWANCE_BYTES, |()| 0);
        self.limit_size(max_database_bytes.map(|bytes| bytes.saturating_add(allowance_bytes)))
    }

    /// Gives the old entries their checksums and copies their keys, in short transactions. After a failure
    /// the database works as before, and the next call continues.
    fn migrate_schema(&mut self) -> Result<(), StorageError> {
        // A migration that stopped at the margin would have taken the last space for new blobs.
        let database_bytes = self.query_database_bytes()?;
        self.require_space(
            database_bytes,
            database_bytes + database_bytes / GROWTH_RATIO,
        )?;
        self.run_migration_steps(Self::add_checksums)?;
        self.run_migration_steps(Self::copy_keys)?;
        let finish = format!("{CREATE_DIGEST} PRAGMA user_version = {SCHEMA_VERSION}");
        self.run_transaction(Some(LOCK_TIMEOUT), || {
            (self.connection.execute_batch(&finish)).map_err(convert_error)
        })?;
        self.schema_version = SCHEMA_VERSION;
        Ok(())
    }

    /// Gives each call of `run_step` a transaction, and the position that the previous one has returned.
    fn run_migration_steps<P: Default>(
        &self,
        run_step: fn(&Self, P) -> rusqlite::Result<Option<P>>,
    ) -> Result<(), StorageError> {
        let mut next_position = Some(P::default());
        while let Some(position) = next_position {
            let write = || run_step(self, position).map_err(convert_error);
            next_position = self.run_transaction(Some(LOCK_TIMEOUT), write)?;
        }
        Ok(())
    }

    /// Upgrades version 1 to 2 in the open transaction, which rewrites no entry.
    pub(super) fn add_checksum_column(&self) -> Result<(), StorageError> {
        const UPGRADE: &str =
            "ALTER TABLE entries ADD COLUMN checksum INTEGER; PRAGMA user_version = 2";
        match self.query_value("PRAGMA user_version")? {
            1 if !self.is_migrated() => self
                .connection
                .execute_batch(UPGRADE)
                .map_err(convert_error),
            _ => Ok(()),
        }
    }

    /// Returns the row at which the next step begins, if any.
    fn add_checksums(&self, first_rowid: i64) -> rusqlite::Result<Option<i64>> {
        let mut select = self.connection.prepare_cached(
            "SELECT rowid, key, value FROM entries
             WHERE rowid >= ?1 AND length(value) <= ?2 AND checksum IS NULL ORDER BY rowid LIMIT 1",
        )?;
        let (mut next_rowid, mut step_bytes) = (first_rowid, 0);
        while step_bytes < STEP_BYTES {
            let row = select.query_one((next_rowid, MAX_CHECKSUMMED_BYTES), |row| {
                <(i64, Vec<u8>, Vec<u8>)>::try_from(row)
            });
            let Some((rowid, key, value)) = row.optional()? else {
                return Ok(None);
            };
            self.add_checksum(rowid, &key, &value)?;
            next_rowid = rowid + 1;
            step_bytes += key.len() + value.len();
        }
        Ok(Some(next_rowid))
    }

    /// Copies keys from `first_key` on. Returns the key at which the next step begins, if any.
    fn copy_keys(&self, first_key: Vec<u8>) -> rusqlite::Result<Option<Vec<u8>>> {
        const SELECT_KEYS: &str = "SELECT key FROM entries WHERE key >= ?1 ORDER BY key";
        let parameters = (&first_key, STEP_KEY_COUNT);
        self.connection.execute_batch(CREATE_KEY_COPY)?;
        let insert = format!("INSERT OR IGNORE INTO key_copy {SELECT_KEYS} LIMIT ?2");
        self.connection.execute(&insert, parameters)?;
        let select_next = format!("{SELECT_KEYS} LIMIT 1 OFFSET ?2");
        (self
            .connection
            .query_one(&select_next, parameters, |row| row.get(0)))
        .optional()
    }

    fn add_checksum(&self, rowid: i64, key: &[u8], value: &[u8]) -> rusqlite::Result<()> {
        let prepare = |sql| self.connection.prepare_cached(sql);
        let checksum = compute_checksum(key, value);
        if ((key.len() + value.len()) as u64) < PAGE_BYTES / 2 {
            prepare("UPDATE entries SET checksum = ?2 WHERE rowid = ?1")?
                .execute((rowid, checksum))?;
        } else {
            // Most of a row that outgrows its leaf moves to a new page. Only a deletion frees that leaf.
            prepare("DELETE FROM entries WHERE rowid = ?1")?.execute([rowid])?;
            prepare("INSERT INTO entries (rowid, key, value, checksum) VALUES (?1, ?2, ?3, ?4)")?
                .execute((rowid, key, value, checksum))?;
        }
        Ok(())
    }
}
