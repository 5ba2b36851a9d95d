//! The order of a copy's blobs across its IDs.
//!
//! The first record of a new ID has no parent. Its *predecessor* is the last record that its storage
//! has under an earlier ID, and it stays an orphan until that one is applied or reported as lost.
//! Every message with such a record names the predecessor in a *trailer* after the blobs.
//!
//! A device may have to skip that first record. So full statuses name the predecessor too, and no gap of the
//! new ID is skipped before it.

use std::collections::BTreeSet;

use bytes::Bytes;
use sorrel_wire::codec;

use super::arrival::ArrivedRecord;
use super::keys::Alias;
use super::{History, StoredRecord};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::roster::Roster;

/// The index of a record in its message, and its predecessor.
pub(crate) type Trailer = Vec<(usize, RecordId)>;

/// Follows a [`Trailer`] if a record has an alias.
pub(crate) type AliasTrailer = Vec<(usize, Alias)>;

/// Sets the predecessors and aliases of `records` from `trailer`. Returns `None` if that is malformed.
pub(super) fn apply_trailer(mut trailer: &[u8], records: &mut [ArrivedRecord]) -> Option<()> {
    if !trailer.is_empty() {
        for (index, predecessor) in codec::decode_next::<Trailer>(&mut trailer).ok()? {
            records.get_mut(index)?.0.arrived_predecessor = Some(predecessor);
        }
    }
    if !trailer.is_empty() {
        for (index, alias) in codec::decode::<AliasTrailer>(trailer).ok()? {
            records.get_mut(index)?.0.arrived_alias = Some(alias.into());
        }
    }
    Some(())
}

impl History {
    /// Returns the end of a message with `records`. It is empty unless one has a predecessor or an alias.
    pub fn encode_trailer(&self, records: &[StoredRecord]) -> Bytes {
        let entries = (records.iter().enumerate())
            .filter_map(|(index, record)| Some((index, *self.predecessors.get(&record.id)?)));
        let aliases = (records.iter().enumerate())
            .filter_map(|(index, record)| Some((index, self.aliases.get_alias(record.id)?)));
        match (
            Trailer::from_iter(entries),
            AliasTrailer::from_iter(aliases),
        ) {
            (trailer, aliases) if !aliases.is_empty() => codec::encode(&(trailer, aliases)).into(),
            (trailer, _) if !trailer.is_empty() => codec::encode(&trailer).into(),
            _ => Bytes::new(),
        }
    }

    /// Returns the length of a message with `record` alone, after its batch.
    pub fn count_content_bytes(&self, record: &StoredRecord) -> usize {
        let trailer = self.encode_trailer(std::slice::from_ref(record));
        record.header.get_payload_bytes() + trailer.len()
    }

    /// Iterates over the known first records of copies, each with its predecessor.
    pub fn iterate_predecessors(&self) -> impl Iterator<Item = (RecordId, RecordId)> {
        (self.predecessors.iter()).map(|(&first, &predecessor)| (first, predecessor))
    }

    /// Stores the `predecessor` of the record `first` from a status, unless that stream has begun or has
    /// one. Returns whether it has thereby become a missing record.
    pub fn apply_predecessor(
        &mut self,
        first: RecordId,
        predecessor: RecordId,
        database: &mut Database,
    ) -> StorageResult<bool> {
        if self.has_stream_begun(first.author) || self.knows_predecessor_of(first.author) {
            return Ok(false);
        }
        self.record_predecessor(first, predecessor);
        self.claim_predecessor(first, database)
    }

    /// Lists the authors whose gaps must not be skipped yet, because a record of an earlier ID is missing.
    pub fn list_blocked_authors(
        &self,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<BTreeSet<DeviceId>> {
        let mut authors = BTreeSet::new();
        for (&id, &predecessor) in self.predecessors.iter() {
            if self.is_pending(id, database)?
                && self.locate_record(predecessor, database)?.is_none()
            {
                authors.insert(id.author);
            }
        }
        // If no member has named a copy's predecessor, it may be any missing record of an earlier ID.
        let streams = self.iterate_streams().filter(|stream| {
            stream.count_missing_records() > 0 && !authors.contains(&stream.author)
        });
        let incomplete_ids = Vec::from_iter(streams.map(|stream| stream.author));
        authors.extend(incomplete_ids.iter().filter(|&&id| {
            roster.is_copy(id)
                && !self.has_stream_begun(id)
                && !self.knows_predecessor_of(id)
                && incomplete_ids.iter().any(|&earlier_id| {
                    roster.may_have_signed_as(id, earlier_id)
                        && !roster.may_have_signed_as(earlier_id, id)
                })
        }));
        Ok(authors)
    }

    /// Lists the authors with orphans that may wait for a gap in the stream of `author`.
    pub fn list_waiting_authors(
        &self,
        author: DeviceId,
        database: &mut Database,
    ) -> StorageResult<Vec<DeviceId>> {
        let (mut authors, mut pending) = (Vec::new(), vec![author]);
        while let Some(author) = pending.pop() {
            pending.extend(self.list_successors(author, database)?);
            let stream = self.get_stream(author);
            authors.extend(
                stream
                    .is_some_and(|stream| stream.orphan_count > 0)
                    .then_some(author),
            );
        }
        Ok(authors)
    }

    /// Returns whether the missing record `id` is a predecessor on a branch that has a loss report.
    ///
    /// Its copy has named the head of that branch in the status that said how far it has pruned. Without
    /// a claim for that head, a loss report lies between the two, and no further answer is needed.
    pub fn is_pruned_predecessor(&self, id: RecordId) -> bool {
        let seq = id.position.seq;
        let mut claims = (self.get_stream(id.author).into_iter()).flat_map(|stream| &stream.claims);
        !claims.any(|claim| claim.is_acknowledged && claim.position.seq >= seq)
            && self.predecessors.iter().any(|(first, &predecessor)| {
                predecessor == id && seq <= self.get_pruned_seq(id.author, first.author)
            })
    }

    /// Stores the predecessor of the new record `id`. It ignores what only a modified member can send: a
    /// predecessor of a later record, or one that would make streams wait for each other.
    pub fn record_predecessor(&mut self, id: RecordId, predecessor: RecordId) {
        let (mut awaited, mut pending) = (BTreeSet::new(), vec![predecessor.author]);
        while let Some(author) = pending.pop() {
            if awaited.insert(author) {
                let links = self.predecessors.iter();
                let links = links.filter(|(first, _)| first.author == author);
                pending.extend(links.map(|(_, earlier)| earlier.author));
            }
        }
        if id.position.seq == 1 && predecessor.is_within_limits() && !awaited.contains(&id.author) {
            self.predecessors.insert(id, predecessor);
        }
    }

    pub(super) fn forget_predecessor(&mut self, id: RecordId) {
        if self.predecessors.contains_key(&id) {
            self.predecessors.remove(&id);
        }
    }

    /// Returns whether the record `id` must wait for its predecessor, which then counts as missing.
    pub(super) fn claim_predecessor(
        &mut self,
        id: RecordId,
        database: &mut Database,
    ) -> StorageResult<bool> {
        let Some(&predecessor) = self.predecessors.get(&id) else {
            return Ok(false);
        };
        Ok((self.record_claim(predecessor, id.author, false, database)?).is_none())
    }

    /// Lists the authors whose first record is pending, and has a predecessor by `author`.
    pub(super) fn list_successors(
        &self,
        author: DeviceId,
        database: &mut Database,
    ) -> StorageResult<Vec<DeviceId>> {
        let mut successors = Vec::new();
        for (&id, predecessor) in self.predecessors.iter() {
            if predecessor.author == author && self.is_pending(id, database)? {
                successors.push(id.author);
            }
        }
        Ok(successors)
    }

    /// Returns whether the record `id` is a predecessor for which an orphan waits.
    pub(super) fn has_waiting_successor(
        &self,
        id: RecordId,
        database: &mut Database,
    ) -> StorageResult<bool> {
        for (&first, &predecessor) in self.predecessors.iter() {
            if predecessor == id
                && self.is_pending(first, database)?
                && !self
                    .list_waiting_authors(first.author, database)?
                    .is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the record `first` is an orphan, or its stream has not begun.
    fn is_pending(&self, first: RecordId, database: &mut Database) -> StorageResult<bool> {
        Ok(!self.has_stream_begun(first.author)
            || self.streams[&first.author].has_orphan(first.position, database)?)
    }

    /// Returns whether a record of `author` is applied, deferred or reported as lost.
    fn has_stream_begun(&self, author: DeviceId) -> bool {
        (self.get_stream(author)).is_some_and(|stream| stream.get_highest_seq() > 0)
    }

    fn knows_predecessor_of(&self, author: DeviceId) -> bool {
        self.predecessors.keys().any(|first| first.author == author)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::record::{Position, RecordHash};

    fn create_id(author_byte: u8, seq: u64) -> RecordId {
        let hash = RecordHash([author_byte; 32]);
        RecordId {
            author: DeviceId([author_byte; 16]),
            position: Position { seq, hash },
        }
    }

    #[test]
    fn ignores_predecessor_that_could_never_be_applied() {
        let mut history = History::default();
        history.record_predecessor(create_id(2, 1), create_id(1, 5));
        history.record_predecessor(create_id(3, 1), create_id(2, 5));

        history.record_predecessor(create_id(1, 1), create_id(3, 5));
        history.record_predecessor(create_id(4, 1), create_id(4, 5));
        history.record_predecessor(create_id(5, 2), create_id(1, 5));
        history.record_predecessor(create_id(6, 1), create_id(1, u64::MAX));

        let ids = Vec::from_iter(history.predecessors.keys().copied());
        assert_eq!(ids, [create_id(2, 1), create_id(3, 1)]);
    }
}
