//! Bounds the new blobs of the replacements that name none, which release 0.4.0 has signed or queued.
//!
//! A new blob is an ancestor of its replacement. It follows the blob that it replaces. Deletions are signed in the
//! order of their calls, so it also follows each record that an earlier replacement lists. Only ancestors have an order.

use std::collections::{BTreeMap, BTreeSet};

use crate::base::database::Database;
use crate::base::record::{BlobId, Position, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{ArrivedRecord, DeletionList, History, StoredRecord};

/// The ancestors of those replacements, as far as the archive describes them.
#[derive(Default)]
pub(super) struct Ancestry {
    paths: BTreeMap<RecordId, Path>,
    /// The ancestors that have the number of a listed record.
    ancestor_ids: BTreeMap<BlobId, BTreeSet<RecordId>>,
}

#[derive(Clone, Default)]
struct Path {
    /// One for each ID of the author, the newest first.
    spans: Vec<Span>,
    /// The last span follows a record that the archive does not describe.
    has_gap: bool,
    /// The nearest ancestor that an earlier replacement lists.
    earlier_id: Option<BlobId>,
}

/// The records from `first_seq` through `last`.
#[derive(Clone, Copy)]
struct Span {
    first_seq: u64,
    last: BlobId,
}

impl Ancestry {
    /// Follows the hashes from each of `replacements`. `predecessors` has the first record of each copy.
    pub fn load(
        replacements: &BTreeMap<RecordId, ArrivedRecord>,
        predecessors: &BTreeMap<RecordId, RecordId>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Self> {
        let (mut ancestry, mut parents) = (Self::default(), BTreeMap::new());
        for (&id, (record, payload)) in replacements {
            parents.insert(id, record.header.parent);
            for (listed_id, parent) in DeletionList::decode(payload).iterate_parents() {
                parents.insert(listed_id, parent);
                (ancestry.ancestor_ids).insert(listed_id.into(), BTreeSet::new());
            }
        }
        // Each path ends at the nearest earlier replacement, whose own path continues it.
        let mut earlier_ids = BTreeMap::new();
        for &replacement_id in replacements.keys() {
            let (mut path, mut next_id) = (Path::default(), Some(replacement_id));
            while let Some(id) = next_id.take() {
                if id != replacement_id && replacements.contains_key(&id) {
                    earlier_ids.insert(replacement_id, id);
                    break;
                }
                let parent = find_parent(id, &parents, history, database)?;
                // A stolen archive key can link copies in a cycle.
                let Some(position) =
                    parent.filter(|_| path.prepend_span(id.into(), id.position.seq))
                else {
                    path.has_gap = true;
                    break;
                };
                if let Some(ids) = ancestry.ancestor_ids.get_mut(&id.into()) {
                    ids.insert(id);
                }
                next_id = match position.seq {
                    0 => predecessors.get(&id).copied(),
                    _ => Some(RecordId { position, ..id }),
                };
            }
            ancestry.paths.insert(replacement_id, path);
        }
        for &last_id in replacements.keys() {
            let (mut links, mut id) = (Vec::new(), last_id);
            while let Some(earlier_id) = earlier_ids.remove(&id) {
                links.push((std::mem::replace(&mut id, earlier_id), earlier_id));
            }
            for (id, earlier_id) in links.into_iter().rev() {
                ancestry.join_paths(id, earlier_id, &replacements[&earlier_id].1);
            }
        }
        Ok(ancestry)
    }

    /// Returns whether no gap and none of `missing_ids` can be the blob that replaces `listed_id` in `replacement_id`.
    pub fn has_new_blob(
        &self,
        replacement_id: RecordId,
        listed_id: RecordId,
        missing_ids: &BTreeSet<BlobId>,
    ) -> bool {
        let path = &self.paths[&replacement_id];
        let old_id = Some(listed_id.into()).filter(|_| self.is_sole_ancestor(listed_id));
        for &span in &path.spans {
            let bounds = old_id.into_iter().chain(path.earlier_id);
            let bound = bounds.filter(|&id| span.contains_id(id)).max();
            let seq = bound.map_or(span.first_seq - 1, |id| id.seq);
            let mut ids = missing_ids.range(..=span.last);
            if ids.next_back() > Some(&BlobId { seq, ..span.last }) {
                return false;
            }
            if bound.is_some() {
                return true;
            }
        }
        !path.has_gap
    }

    /// Continues the path of the replacement `id` with that of `earlier_id`, which has `payload`.
    fn join_paths(&mut self, id: RecordId, earlier_id: RecordId, payload: &[u8]) {
        let (mut path, earlier) = (self.paths[&id].clone(), &self.paths[&earlier_id]);
        let mut spans = earlier.spans.iter();
        path.has_gap =
            !spans.all(|span| path.prepend_span(span.last, span.first_seq)) || earlier.has_gap;
        let list = DeletionList::decode(payload);
        let listed_ids = list.iterate_ids().filter(|&id| self.is_sole_ancestor(id));
        let ids = Vec::from_iter(listed_ids.map(BlobId::from).chain(earlier.earlier_id));
        path.earlier_id = (earlier.spans.iter())
            .find_map(|span| ids.iter().copied().filter(|&id| span.contains_id(id)).max());
        self.paths.insert(id, path);
    }

    /// Returns whether each path that has the number of the listed record `id` has that record.
    fn is_sole_ancestor(&self, id: RecordId) -> bool {
        self.ancestor_ids[&id.into()].iter().eq([&id])
    }
}

impl Path {
    /// Adds the records from `first_seq` through `last`, which precede all others. Returns false in a cycle.
    fn prepend_span(&mut self, last: BlobId, first_seq: u64) -> bool {
        let index = (self.spans.iter()).position(|span| span.last.sender == last.sender);
        match index {
            None => self.spans.push(Span { first_seq, last }),
            Some(index) if self.spans[index].first_seq == last.seq + 1 => {
                self.spans[index].first_seq = first_seq;
            }
            Some(_) => return false,
        }
        true
    }
}

impl Span {
    fn contains_id(self, id: BlobId) -> bool {
        id.sender == self.last.sender && (self.first_seq..=self.last.seq).contains(&id.seq)
    }
}

/// Returns the parent of the record `id`, if `parents` or `history` describes it.
fn find_parent(
    id: RecordId,
    parents: &BTreeMap<RecordId, Position>,
    history: &History,
    database: &mut Database,
) -> StorageResult<Option<Position>> {
    if let Some(&parent) = parents.get(&id) {
        return Ok(Some(parent));
    }
    match StoredRecord::load_with_table(id, database)? {
        Some((record, _)) => Ok(Some(record.header.parent)),
        None => history.find_unapplied_parent(id, database),
    }
}
