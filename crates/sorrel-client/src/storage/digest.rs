//! Detects a copy of the database that has pages of different commits.
//!
//! A checkpoint during a file-by-file copy causes that, and each entry of such a copy has a valid checksum.
//! So every commit also stores the sum of the checksums, and a directory whose instance ID has changed is
//! verified in full.

use sorrel_sync::StorageError;

use super::integrity::is_intact;
use super::{SqliteStorage, convert_error};

/// For the table, a longer schema and a pointer map.
const MAX_DIGEST_PAGES: i64 = 4;

const CREATE_DIGEST: &str = "
    CREATE TABLE digest AS
        SELECT coalesce(sum(checksum & 0xffffffff), 0) AS checksum_sum, x'' AS instance_id FROM entries;
    CREATE TRIGGER digest_insert AFTER INSERT ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum + coalesce(new.checksum & 0xffffffff, 0);
    END;
    CREATE TRIGGER digest_update AFTER UPDATE ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum + coalesce(new.checksum & 0xffffffff, 0)
            - coalesce(old.checksum & 0xffffffff, 0);
    END;
    CREATE TRIGGER digest_delete AFTER DELETE ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum - coalesce(old.checksum & 0xffffffff, 0);
    END;
";

const CHECK_SUM: &str = "SELECT checksum_sum IS (SELECT coalesce(sum(checksum & 0xffffffff), 0) FROM entries) FROM digest";

impl SqliteStorage {
    /// Fails if the last commit was made in another directory, and this copy of it is not whole.
    pub(super) fn verify_copy(&self) -> Result<(), StorageError> {
        if !self.has_digest()? || self.is_instance_recorded()? {
            return Ok(());
        }
        let result = self
            .write_lock
            .retry_while_busy(|| is_intact(&self.connection));
        if result.map_err(convert_error)? && self.query_value(CHECK_SUM)? {
            return Ok(());
        }
        Err(StorageError::Corrupt(
            "this copy of the directory is damaged, or was made while a process wrote to it".into(),
        ))
    }

    /// Stores the instance ID in the open transaction, which has the current schema.
    pub(super) fn record_instance(&self) -> Result<(), StorageError> {
        if !self.has_digest()? {
            // A database at its size limit must still admit a `prune`.
            let query_pragma = |name| self.query_value::<i64>(&format!("PRAGMA {name}"));
            let used_pages = query_pragma("page_count")? - query_pragma("freelist_count")?;
            if used_pages + MAX_DIGEST_PAGES > query_pragma("max_page_count")? {
                return Ok(());
            }
            (self.connection.execute_batch(CREATE_DIGEST)).map_err(convert_error)?;
        }
        let instance_id = self.instance_id.to_be_bytes();
        self.execute(
            "UPDATE digest SET instance_id = ?1 WHERE instance_id != ?1",
            [instance_id],
        )
    }

    fn has_digest(&self) -> Result<bool, StorageError> {
        self.query_value("SELECT count(*) FROM sqlite_schema WHERE name = 'digest'")
    }

    fn is_instance_recorded(&self) -> Result<bool, StorageError> {
        let stored_id: Vec<u8> = self.query_value("SELECT instance_id FROM digest")?;
        Ok(stored_id == self.instance_id.to_be_bytes())
    }
}
