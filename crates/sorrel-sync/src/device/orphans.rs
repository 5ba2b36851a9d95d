//! Applies orphans: records that waited for their parent, the end of a drain, or a cutoff.

use super::Device;
use crate::database::{Key, PagedScan, Table};
use crate::history::{Origin, StoredRecord};
use crate::identity::DeviceId;
use crate::storage::{Storage, StorageError};

impl<S: Storage> Device<S> {
    /// Applies every orphan that has become applicable, and forgets the claims that are now met.
    pub(super) fn apply_unchecked_orphans(&mut self) -> Result<(), StorageError> {
        let streams = self.state.streams.values();
        let authors: Vec<_> = streams
            .filter(|stream| stream.has_unchecked_orphans || !stream.claims.is_empty())
            .map(|stream| stream.author)
            .collect();
        for author in authors {
            // A `Keep` entry adds a cutoff, whose chain must be followed too.
            while self.state.streams[&author].has_unchecked_orphans {
                self.state.get_stream_mut(author).has_unchecked_orphans = false;
                self.gaps.invalidate_stream(author);
                if self.follow_cutoff_chains(author)? {
                    self.apply_orphans_in_order(author)?;
                }
                self.keep_accepted_records(author)?;
            }
            let stream = &self.state.streams[&author];
            let mut open_claims = Vec::new();
            for &claim in &stream.claims {
                if stream
                    .find_branch(&mut self.database, claim.head)?
                    .is_none()
                {
                    open_claims.push(claim);
                }
            }
            if open_claims.len() < stream.claims.len() {
                self.state.get_stream_mut(author).claims = open_claims;
            }
        }
        Ok(())
    }

    /// Marks the orphans that precede the heads which a removal keeps. Only the hash chain shows
    /// that a record was written before the removal: its author could sign another with the same
    /// number. Returns whether any orphan may have become applicable.
    fn follow_cutoff_chains(&mut self, author: DeviceId) -> Result<bool, StorageError> {
        let stream = self.state.get_stream_mut(author);
        let Some(mut chains) = stream.cutoffs.clone() else {
            return Ok(true);
        };
        let mut has_connected = false;
        for chain in &mut chains {
            while let Some(position) = chain.missing {
                if stream.find_branch(&mut self.database, position)?.is_some() {
                    (chain.missing, has_connected) = (None, true);
                } else if let Some(mut orphan) = stream.get_orphan(&mut self.database, position)? {
                    // The removal signs the head's hash, which authenticates the whole chain.
                    orphan.origin = Origin::Kept;
                    self.database.put(orphan.get_key(Table::Orphan), &orphan)?;
                    chain.missing = Some(orphan.header.parent);
                } else {
                    break;
                }
            }
        }
        stream.cutoffs = Some(chains);
        Ok(has_connected)
    }

    /// Applies the orphans whose parent is applied. The others of a member become accepted.
    fn apply_orphans_in_order(&mut self, author: DeviceId) -> Result<(), StorageError> {
        self.mark_skipped_orphans(author)?;
        let undecided_positions = self.list_undecided_orphans(author)?;
        let mut orphans = self.state.streams[&author].scan_orphans(0);
        while let Some((key, mut orphan)) = orphans.read_next(&mut self.database)? {
            let stream = &self.state.streams[&author];
            if stream.cutoffs.is_some() && orphan.origin != Origin::Kept {
                continue;
            }
            let parent_index = stream.find_branch(&mut self.database, orphan.header.parent)?;
            match parent_index.filter(|_| !undecided_positions.contains(&orphan.id.position)) {
                Some(parent_index) => {
                    if let Some(record) = self.take_orphan(orphan)? {
                        self.apply_record(record, parent_index)?;
                    }
                }
                None if orphan.origin == Origin::Verified => {
                    orphan.origin = Origin::Accepted;
                    self.database.put(key, &orphan)?;
                }
                None => {}
            }
        }
        Ok(())
    }

    pub(super) fn apply_with_descendants(
        &mut self,
        record: StoredRecord,
        parent_index: usize,
    ) -> Result<(), StorageError> {
        let mut applicable = vec![(record, parent_index)];
        while let Some((record, parent_index)) = applicable.pop() {
            let (author, position) = (record.id.author, record.id.position);
            let branch_index = self.apply_record(record, parent_index)?;
            if self.state.streams[&author].orphan_count == 0 {
                continue;
            }
            let prefix = Key::new(Table::Orphan)
                .with_device(author)
                .with_integer(position.seq + 1);
            let mut successors = PagedScan::<StoredRecord>::with_prefix(prefix);
            while let Some((_, orphan)) = successors.read_next(&mut self.database)? {
                if orphan.header.parent == position {
                    applicable.extend(
                        self.take_orphan(orphan)?
                            .map(|record| (record, branch_index)),
                    );
                }
            }
        }
        Ok(())
    }

    /// Removes `orphan` from the orphans, and returns it if its signature is valid.
    fn take_orphan(
        &mut self,
        mut orphan: StoredRecord,
    ) -> Result<Option<StoredRecord>, StorageError> {
        self.database.delete(orphan.get_key(Table::Orphan))?;
        let stream = self.state.get_stream_mut(orphan.id.author);
        stream.orphan_count -= 1;
        if stream.orphan_count == 0 {
            stream.highest_orphan_seq = 0;
            stream.delivered_orphan_seq = 0;
        }
        if self.verify_record(&mut orphan) {
            return Ok(Some(orphan));
        }
        self.database.delete(orphan.get_key(Table::Payload))?;
        Ok(None)
    }
}
