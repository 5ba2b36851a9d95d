//! What the import needs to correct the history of version 1 (`legacy/v1/omissions.rs`).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::losses::SkippedGap;
use super::{BranchId, DeferralReason, History, Stream};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;

impl History {
    /// Counts the blobs that have ever entered the inbox, which has only loss reports of 0.2.0 or of the
    /// conversion. It is an upper bound if 0.2.0 has reported several losses without a size.
    pub fn count_imported_blob_entries(&self) -> u64 {
        let range_counts = self.streams.values().map(|stream| stream.lost_ranges.len());
        let report_count =
            range_counts.sum::<usize>() + usize::from(self.stored.lost_history_epoch.is_some());
        (self.stored.inbox.count_appended()).saturating_sub(report_count as u64)
    }

    /// Defers `seqs` of `author`, which version 1 has gone past. Each gap ends at the base of a branch.
    pub fn defer_imported_range(
        &mut self,
        author: DeviceId,
        seqs: RangeInclusive<u64>,
        database: &mut Database,
    ) -> StorageResult {
        let stream = &self.streams[&author];
        let branches = (stream.branches.iter())
            .filter(|branch| branch.parent_index.is_none() && seqs.contains(&branch.base.seq));
        for last in Vec::from_iter(branches.map(|branch| stream.get_id(branch.base))) {
            let gap = SkippedGap {
                last,
                first_seq: *seqs.start(),
            };
            self.defer_gap(
                gap,
                [seqs.clone()].into(),
                DeferralReason::Imported,
                database,
            )?;
        }
        Ok(())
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
        (self.find_unproven_seq(id)).max(self.get_stream_of(id).find_lost_seq(id.index))
    }
}
