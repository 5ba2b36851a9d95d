//! Detects a copy of the database that has pages of different commits.
//!
//! A checkpoint during a file-by-file copy causes that, and each entry of such a copy has a valid checksum.
//! So every commit also stores the sum of the checksums.

use sorrel_sync::StorageError;

use crate::storage::database::structure_check::is_intact;
use crate::storage::database::{SqliteStorage, convert_error};

pub(in crate::storage) const CREATE_DIGEST: &str = "
    CREATE TABLE IF NOT EXISTS digest AS
        SELECT coalesce(sum(checksum & 0xffffffff), 0) AS checksum_sum FROM entries;
    CREATE TRIGGER IF NOT EXISTS digest_insert AFTER INSERT ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum + coalesce(new.checksum & 0xffffffff, 0);
    END;
    CREATE TRIGGER IF NOT EXISTS digest_update AFTER UPDATE ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum + coalesce(new.checksum & 0xffffffff, 0)
            - coalesce(old.checksum & 0xffffffff, 0);
    END;
    CREATE TRIGGER IF NOT EXISTS digest_delete AFTER DELETE ON entries BEGIN
        UPDATE digest SET checksum_sum = checksum_sum - coalesce(old.checksum & 0xffffffff, 0);
    END;
";

const CHECK_SUM: &str = "SELECT checksum_sum IS (SELECT coalesce(sum(checksum & 0xffffffff), 0) FROM entries) FROM digest";

const HAS_DIGEST: &str = "SELECT count(*) FROM sqlite_schema WHERE name = 'digest'";

/// Compares all keys of the index with their copy.
const CHECK_KEY_COPY: &str = "
    SELECT (SELECT count(*) FROM entries) = (SELECT count(*) FROM key_copy) AND NOT EXISTS (
        SELECT 1 FROM key_copy WHERE NOT EXISTS (SELECT 1 FROM entries WHERE key = key_copy.key)
    )
";

impl SqliteStorage {
    pub(in crate::storage) fn has_digest(&self) -> Result<bool, StorageError> {
        self.query_value(HAS_DIGEST)
    }

    /// Reads the whole database, and fails unless it is the result of one commit. Without a digest, as before
    /// release 0.3.0, only its structure can show that.
    pub(super) fn verify_database(&self) -> Result<(), StorageError> {
        let result = (self.write_lock).retry_while_busy(|| is_intact(&self.connection));
        if result.map_err(convert_error)?
            && (!self.has_digest()? || self.query_value(CHECK_SUM)?)
            && (!self.is_migrated() || self.query_value(CHECK_KEY_COPY)?)
        {
            return Ok(());
        }
        Err(StorageError::Corrupt(
            "the directory is damaged, or is a copy that was made while a process wrote to it"
                .into(),
        ))
    }
}
