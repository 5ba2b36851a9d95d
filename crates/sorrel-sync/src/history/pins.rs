//! A retained blob that is not deleted *pins* its sender's later blobs, which no device then prunes.
//!
//! On one branch, pruning just stops before it. The later blobs can also be on another branch: after a fork, after
//! a deferred or lost range, or under the new ID of a copy. A copy continues all blobs of its original, since
//! its app also reads those from after the backup.

use std::collections::BTreeSet;

use super::{BranchId, History};
use crate::base::database::Database;
use crate::base::record::RecordKind;
use crate::base::storage::StorageResult;
use crate::roster::Roster;

impl History {
    /// Returns whether a blob of another branch pins all records of the branch `id`.
    pub(super) fn is_pinned(
        &mut self,
        id: BranchId,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<bool> {
        let (mut visited, mut pending) = (BTreeSet::new(), self.list_earlier_branches(id, roster));
        while let Some((id, last_seq)) = pending.pop() {
            if visited.insert((id, last_seq)) {
                if self.has_retained_blob(id, last_seq, database)? {
                    return Ok(true);
                }
                pending.extend(self.list_earlier_branches(id, roster));
            }
        }
        Ok(false)
    }

    /// Lists the branches that the branch `id` may continue, each with the last number that precedes it.
    fn list_earlier_branches(&self, id: BranchId, roster: &Roster) -> Vec<(BranchId, u64)> {
        let stream = self.get_stream_of(id);
        let (branch, mut earlier) = (&stream.branches[id.index], Vec::new());
        for (other_id, other) in stream.iterate_branches() {
            let is_earlier = (branch.parent_index)
                .map_or(other.base.seq < branch.base.seq, |index| {
                    index == other_id.index
                });
            earlier.extend(is_earlier.then_some((other_id, branch.base.seq)));
        }
        // The roster of a later member lacks the former ones.
        let is_earlier_id = |author| {
            let mut links = self.iterate_predecessors();
            author != id.author && roster.may_have_signed_as(id.author, author)
                || links.any(|(first, last)| first.author == id.author && last.author == author)
        };
        for stream in self
            .iterate_streams()
            .filter(|stream| is_earlier_id(stream.author))
        {
            earlier.extend(
                stream
                    .iterate_branches()
                    .map(|(id, branch)| (id, branch.head.seq)),
            );
        }
        earlier
    }

    /// Returns whether a record of the branch `id` through `last_seq` is retained and not deleted.
    fn has_retained_blob(
        &mut self,
        id: BranchId,
        last_seq: u64,
        database: &mut Database,
    ) -> StorageResult<bool> {
        let stream = &*self.streams[&id.author];
        let unretained_seq = self.unretained_seqs.entry(id).or_default();
        let after_seq = stream.branches[id.index].pruned_seq.max(*unretained_seq);
        let mut reader = stream.read_branch(id.index, after_seq, last_seq);
        while let Some(record) = reader.read_next(stream, database)? {
            if record.header.get_kind() == RecordKind::Retained && !record.is_erased() {
                return Ok(true);
            }
            *unretained_seq = record.id.position.seq;
        }
        Ok(false)
    }
}
