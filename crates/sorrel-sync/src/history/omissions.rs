//! The blobs that this device lacks although no deletion lists them, and that its archive therefore omits.

use super::History;
use crate::base::database::Database;
use crate::base::storage::StorageResult;

impl History {
    /// Returns whether no known blob is pruned, missing, deferred or lost.
    pub fn has_every_blob(&self, database: &mut Database) -> StorageResult<bool> {
        Ok(self.count_missing_records() == 0
            && (self.iterate_branches()).all(|(_, branch)| branch.pruned_seq == branch.base.seq)
            && self.list_lost_ranges(database)?.is_empty())
    }
}
