//! The blobs that this device lacks although no deletion lists them, and that its archive therefore omits.

use std::collections::BTreeMap;

use super::History;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;

/// A sequence number for each author.
pub(crate) type AuthorSeqs = BTreeMap<DeviceId, u64>;

impl History {
    /// Returns whether no known blob is pruned, missing, deferred or lost.
    pub fn has_every_blob(&self, database: &mut Database) -> StorageResult<bool> {
        Ok(self.count_missing_records() == 0
            && (self.iterate_branches()).all(|(_, branch)| branch.pruned_seq == branch.base.seq)
            && self.list_lost_ranges(database)?.is_empty())
    }

    /// Lists the last record of each author that this device has pruned or reported as lost, or that it has
    /// deferred and a member has pruned.
    pub fn list_pruned_seqs(&self, database: &mut Database) -> StorageResult<AuthorSeqs> {
        let mut pruned_seqs = AuthorSeqs::new();
        for (id, branch) in self.iterate_branches() {
            let (stream, seq) = (self.get_stream_of(id), branch.pruned_seq);
            let is_awaited = self.list_deferred_seqs(id.author).contains(&seq)
                && stream.pruned_seqs.values().all(|&other| other < seq);
            let is_skipped = branch.parent_index.is_none()
                && !is_awaited
                && !stream.has_record(branch.base, database)?;
            if seq > branch.base.seq || seq > 0 && is_skipped {
                let pruned_seq = pruned_seqs.entry(id.author).or_default();
                *pruned_seq = seq.max(*pruned_seq);
            }
        }
        Ok(pruned_seqs)
    }
}
