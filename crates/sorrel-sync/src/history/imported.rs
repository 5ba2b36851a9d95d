//! What the import needs to correct the history of version 1 (`import/omissions.rs`).

use std::collections::BTreeMap;

use super::{BranchId, History, StoredContent, Stream};
use crate::database::Database;
use crate::identity::DeviceId;
use crate::storage::StorageResult;

impl History {
    /// Counts the blobs that have ever entered the inbox, which has only loss reports of 0.2.0 or of the
    /// conversion. It is an upper bound if 0.2.0 has reported several losses without a size.
    pub fn count_imported_blob_entries(&self) -> u64 {
        let range_counts = self.streams.values().map(|stream| stream.lost_ranges.len());
        let report_count =
            range_counts.sum::<usize>() + usize::from(self.stored.lost_history_epoch.is_some());
        (self.stored.inbox.count_appended()).saturating_sub(report_count as u64)
    }

    pub fn append_loss_report(
        &mut self,
        report: StoredContent,
        database: &mut Database,
    ) -> StorageResult {
        self.stored.inbox.append(database, report)
    }

    pub fn replace_stream(&mut self, stream: Stream) {
        let author = stream.author;
        *self.get_stream_mut(author) = stream;
        self.record_change(author);
    }

    pub fn has_resolved_omissions(&self) -> bool {
        self.unproven_seqs.is_some()
    }

    pub fn set_unproven_seqs(&mut self, unproven_seqs: BTreeMap<DeviceId, u64>) {
        *self.unproven_seqs = Some(unproven_seqs);
    }

    /// Returns the record after which this device has received every blob on the path of the branch `id`.
    pub fn find_unreceived_seq(&self, id: BranchId) -> u64 {
        let stream = self.get_stream_of(id);
        let unproven_seq = (self.unproven_seqs.as_ref()).and_then(|seqs| seqs.get(&id.author));
        let unproven_seq = unproven_seq.map_or(0, |&seq| seq.min(stream.find_pruned_seq(id.index)));
        unproven_seq.max(stream.find_lost_seq(id.index))
    }
}
