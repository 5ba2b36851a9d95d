//! Delivery of the blobs that were sent to a new device, when the history before them is lost.
//!
//! Only the inbox skips the history. The later records stay orphans, so the device neither
//! acknowledges them nor counts as a holder of records that it lacks, and repair continues.

use std::collections::{BTreeMap, BTreeSet};

use super::Device;
use crate::database::Table;
use crate::identity::DeviceId;
use crate::message::Status;
use crate::record::{Position, RecordId};
use crate::storage::{Storage, StorageError};

/// Most history heads kept per stream. Each restored copy of its author can name another.
const MAX_HISTORY_HEADS: usize = 8;

impl<S: Storage> Device<S> {
    /// Builds [`Status::history_heads`] for `peer_id`.
    pub(super) fn list_history_heads(
        &mut self,
        peer_id: DeviceId,
    ) -> Result<Vec<RecordId>, StorageError> {
        let (own_id, mut heads) = (self.identity.device_id, Vec::new());
        let history_seq = self.state.peers[&peer_id].exchange.history_seq.unwrap_or(0);
        if self.get_own_marks(peer_id).acknowledged < history_seq {
            let stream = &self.state.streams[&own_id];
            heads.push(stream.read_record(&mut self.database, 0, history_seq)?.id);
        }
        if self.state.roster.get_adder(peer_id) == Some(own_id) {
            for (&author, stream) in &self.state.streams {
                let positions = stream.history_heads.iter();
                heads.extend(positions.map(|&position| RecordId { author, position }));
            }
        }
        Ok(heads)
    }

    /// Stores where history ends. `sender` may be removed: that does not void its earlier blobs.
    pub(super) fn apply_history_heads(
        &mut self,
        sender: DeviceId,
        status: &Status,
    ) -> Result<(), StorageError> {
        let is_adder = self.state.roster.get_adder(self.identity.device_id) == Some(sender)
            && self.state.roster.is_member(sender);
        for &RecordId { author, position } in &status.history_heads {
            if (author == sender || is_adder) && self.state.peers.contains_key(&author) {
                let stream = self.state.get_stream_mut(author);
                if stream.history_heads.len() < MAX_HISTORY_HEADS
                    && !stream.history_heads.contains(&position)
                    && stream.find_branch(&mut self.database, position)?.is_none()
                {
                    stream.history_heads.push(position);
                }
            }
        }
        Ok(())
    }

    /// Follows the hash chain back from each skipped head, and keeps its records out of the inbox.
    pub(super) fn mark_skipped_orphans(&mut self, author: DeviceId) -> Result<(), StorageError> {
        let stream = self.state.get_stream_mut(author);
        for mut head in std::mem::take(&mut stream.skipped_heads) {
            while let Some(mut orphan) = stream.get_orphan(&mut self.database, head)? {
                orphan.is_delivered_or_skipped = true;
                self.database.put(orphan.get_key(Table::Orphan), &orphan)?;
                head = orphan.header.parent;
            }
            if stream.find_branch(&mut self.database, head)?.is_none() {
                stream.skipped_heads.push(head);
            }
        }
        Ok(())
    }

    /// Lists the orphans that must wait for a successor to show whether they are skipped history.
    ///
    /// A chain is another branch once it reaches the highest skipped sequence number, an original
    /// copy, or a head that a peer has named. A removed author's chains apply only as a whole.
    pub(super) fn list_undecided_orphans(
        &mut self,
        author: DeviceId,
    ) -> Result<BTreeSet<Position>, StorageError> {
        let stream = &self.state.streams[&author];
        let (Some(skipped_head), None) = (stream.skipped_heads.iter().max(), &stream.cutoffs)
        else {
            return Ok(BTreeSet::new());
        };
        let named_heads = stream.list_missing_heads();
        let mut parents_by_position = BTreeMap::new();
        let mut orphans = stream.scan_orphans(0);
        while let Some((_, orphan)) = orphans.read_next(&mut self.database)?
            && orphan.id.position.seq <= skipped_head.seq
        {
            let mut position = orphan.id.position;
            parents_by_position.insert(position, orphan.header.parent);
            if position.seq == skipped_head.seq
                || orphan.is_original
                || named_heads.contains(&position)
            {
                while let Some(parent) = parents_by_position.remove(&position) {
                    position = parent;
                }
            }
        }
        Ok(parents_by_position.into_keys().collect())
    }

    /// Puts orphans into the inbox: those that follow one which is there, and those that follow
    /// missing history of `exhausted_authors`, whose gaps no member can fill.
    pub(super) fn deliver_orphans(
        &mut self,
        exhausted_authors: &[DeviceId],
    ) -> Result<(), StorageError> {
        let authors: Vec<_> = (self.state.streams.values())
            .filter(|stream| stream.orphan_count > 0)
            .map(|stream| stream.author)
            .collect();
        for author in authors {
            let gap_end = match exhausted_authors.contains(&author) {
                true => self.find_history_gap_end(author)?,
                false => None,
            };
            let stream = &self.state.streams[&author];
            let has_successors =
                (1..stream.highest_orphan_seq).contains(&stream.delivered_orphan_seq);
            if gap_end.is_some() || has_successors {
                self.deliver_stream_orphans(author, gap_end)?;
            }
        }
        Ok(())
    }

    /// Returns the last missing record of the history, if a later blob waits for nothing else.
    fn find_history_gap_end(&mut self, author: DeviceId) -> Result<Option<Position>, StorageError> {
        let stream = &self.state.streams[&author];
        let mut heads = stream.history_heads.clone();
        heads.sort_unstable();
        for head in heads {
            let mut successors = stream.scan_orphans(head.seq);
            while let Some((_, mut orphan)) = successors.read_next(&mut self.database)?
                && orphan.header.parent.seq == head.seq
            {
                if orphan.header.parent == head
                    && !orphan.is_delivered_or_skipped
                    && stream.is_valid_orphan(&orphan)
                {
                    while let Some(parent) =
                        stream.get_orphan(&mut self.database, orphan.header.parent)?
                        && stream.is_valid_orphan(&parent)
                    {
                        orphan = parent;
                    }
                    return Ok(Some(orphan.header.parent));
                }
            }
        }
        Ok(None)
    }

    fn deliver_stream_orphans(
        &mut self,
        author: DeviceId,
        gap_end: Option<Position>,
    ) -> Result<(), StorageError> {
        let gap_end_seq = gap_end.map_or(0, |position| position.seq);
        let stream = self.state.streams.get_mut(&author).expect("it has orphans");
        // The gap of a second branch can end below the delivered orphans of the first.
        let after_seq = gap_end.map_or(stream.delivered_orphan_seq, |position| {
            position.seq.min(stream.delivered_orphan_seq)
        });
        let mut orphans = stream.scan_orphans(after_seq);
        while let Some((key, mut orphan)) = orphans.read_next(&mut self.database)?
            && orphan.header.parent.seq <= gap_end_seq.max(stream.delivered_orphan_seq)
        {
            let parent = stream.get_orphan(&mut self.database, orphan.header.parent)?;
            let is_first = gap_end == Some(orphan.header.parent);
            let is_next = parent.is_some_and(|parent| parent.is_delivered_or_skipped);
            if orphan.is_delivered_or_skipped
                || !(stream.is_valid_orphan(&orphan) && (is_first || is_next))
            {
                continue;
            }
            if is_first {
                stream.skipped_heads.push(orphan.header.parent);
            }
            stream.delivered_orphan_seq = stream.delivered_orphan_seq.max(orphan.id.position.seq);
            orphan.is_delivered_or_skipped = true;
            self.database.put(key, &orphan)?;
            if orphan.has_payload() {
                (self.state.core.inbox).append(&mut self.database, orphan.id)?;
            }
        }
        Ok(())
    }
}
