//! A retained blob that is not deleted *pins* its sender's later blobs, which no device then prunes.
//!
//! On one branch, pruning just stops before it. The later blobs can also be on another branch: after a fork, after
//! a deferred or lost range, or under the new ID of a copy. A copy continues all blobs of its original, since
//! its app also reads those from after the backup.

use std::collections::{BTreeMap, BTreeSet};

use super::{BranchId, History};
use crate::base::database::Database;
use crate::base::record::RecordKind;
use crate::base::storage::StorageResult;
use crate::roster::Roster;

impl History {
    /// Lists the branches whose records are all pinned by a blob of another branch. It reads each branch once.
    pub(super) fn list_pinned_branches(
        &mut self,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<BTreeSet<BranchId>> {
        let mut later_branches = BTreeMap::<_, Vec<_>>::new();
        for (id, _) in self.iterate_branches() {
            for (earlier_id, last_seq) in self.list_earlier_branches(id, roster) {
                (later_branches.entry(earlier_id).or_default()).push((id, last_seq));
            }
        }
        let (mut pinned_ids, mut pending) = (BTreeSet::new(), Vec::new());
        for (&id, later) in &later_branches {
            let max_seq = later.iter().fold(0, |max_seq, &(_, seq)| max_seq.max(seq));
            if let Some(seq) = self.find_retained_seq(id, max_seq, database)? {
                pending.extend(later.iter().filter(|&&(_, last_seq)| seq <= last_seq));
            }
        }
        while let Some(&(id, _)) = pending.pop() {
            if pinned_ids.insert(id) {
                pending.extend(later_branches.get(&id).into_iter().flatten());
            }
        }
        Ok(pinned_ids)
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

    /// Returns the first number of the branch `id` through `last_seq` whose record is retained and not deleted.
    fn find_retained_seq(
        &mut self,
        id: BranchId,
        last_seq: u64,
        database: &mut Database,
    ) -> StorageResult<Option<u64>> {
        let stream = &*self.streams[&id.author];
        let unretained_seq = self.unretained_seqs.entry(id).or_default();
        let after_seq = stream.branches[id.index].pruned_seq.max(*unretained_seq);
        let mut reader = stream.read_branch(id.index, after_seq, last_seq);
        while let Some(record) = reader.read_next(stream, database)? {
            if record.header.get_kind() == RecordKind::Retained && !record.is_erased() {
                return Ok(Some(record.id.position.seq));
            }
            *unretained_seq = record.id.position.seq;
        }
        Ok(None)
    }
}
