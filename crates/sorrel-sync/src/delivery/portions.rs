//! How a device takes a backlog that exceeds its free space: in portions, each of which its app can prune.
//!
//! A mailbox has no order, and only a message's first fragment names its record. So a backlog is useless until
//! nearly all of it has arrived. A device with little free space therefore stores only a small part of it at
//! random. It *skips* the other cells, which it does not ack, and learns their order. Each later
//! [pass](crate::transport::status_pass) stores the first messages of that order that fit.
//!
//! Messages behind a *leading gap*, such as evicted blobs, would only fill the storage with orphans. They join the
//! order once a holder has uploaded that gap or it is reported as lost, unless the whole backlog fits.
//!
//! **Invariant.** A pass reports a gap as lost only if a drain would: it has read every mailbox, every member has
//! answered that it lacks the gap, and no skipped message [may affect it](Portions::may_affect_gap).
//!
//! Otherwise a pass that skips a cell is an interrupted drain to the protocol. The relay sees which cells share a portion,
//! and no order within one.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::{CellId, codec};

use super::reassembly::{FragmentGroups, Fragments, MessageId, Reassembly};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::record::{MAX_BLOB_BYTES, RecordId, RecordKind};
use crate::base::storage::{StorageError, StorageResult};
use crate::history::{History, parse_records};
use crate::message::envelope::{FRAGMENT_BYTES, MessageKind};
use crate::message::{MAX_REPAIR_RANGES, RecordBatch, RecordCopy, RecordRange, ShareCopy};
use crate::roster::Roster;
use crate::transport::context::Context;

/// With more free space, a device stores every cell. Three quarters of it hold the fragments of the largest blob,
/// and the transaction that joins them.
const LOW_SPACE_BYTES: u64 = 3 * MAX_BLOB_BYTES as u64;

/// With less, no portion is worth a pass.
const MIN_FREE_BYTES: u64 = 128 << 10;

/// Cells of unknown order take at most one in this many bytes of a low space.
const UNORDERED_RATIO: u64 = 4;

/// A portion leaves one in this many free bytes to the stored order, the statuses and the app's sends.
const SPARE_RATIO: u64 = 8;

/// The storage that a fragment and a message take until the message is joined, about.
const STORED_CELL_BYTES: u64 = 1400;
const STORED_MESSAGE_BYTES: u64 = 600;

/// What a transaction writes to the log for each orphan that it applies, about. One cell can make all applicable.
const APPLIED_RECORD_BYTES: u64 = 2200;

/// Skipped cells from which a pass estimates the number of the remaining ones.
const SAMPLED_CELL_COUNT: usize = 128;

/// The order takes at most about a sixth of the free space.
const FREE_BYTES_PER_ORDER_ENTRY: u64 = 64;

/// The ID and the numbers of skipped cells and of records of each message. The inbox needs the first ones first.
pub(crate) type BacklogOrder = Vec<(u64, u16, u16)>;

#[derive(Default)]
pub(crate) struct Portions {
    order: Cached<BacklogOrder>,
    /// The storage that cells outside of a portion have taken in a low space, since the last pass, or drain without unordered records.
    unordered_bytes: Cached<u64>,
    /// The cells that an unfinished pass has estimated to remain, if they fit. Connections may be too short for any
    /// pass, so the next ones store that many in any order.
    fitting_count: Cached<u64>,
    /// That of the open subscription, from its first data cell on.
    pass: Option<Pass>,
}

struct Pass {
    /// [`APPLIED_RECORD_BYTES`], or zero if the log takes none of the free space.
    applied_record_bytes: u64,
    portion_ids: BTreeSet<u64>,
    /// The storage that the cells of the portion still need.
    pending_bytes: u64,
    /// The portion is the rest of the order, so cells that have arrived since may be stored too.
    is_last: bool,
    skipped: BTreeMap<MessageId, SkippedMessage>,
    /// Its first skipped cell has followed the drain. So it ends at once, and knows too few cells for an order.
    is_partial: bool,
    /// The first skipped cells, each with the number of fragments of its message.
    samples: Vec<(CellId, u16)>,
}

#[derive(Default)]
struct SkippedMessage {
    cell_count: u16,
    start: Option<MessageStart>,
}

/// What the first fragment of a message says.
#[derive(Clone, Copy)]
struct MessageStart {
    /// That of its first record. A deletion frees space wherever it is in its stream, so it has none.
    parent: Option<RecordId>,
    record_count: u16,
}

/// Whether the first record of a message is behind a leading gap, how far it is beyond the head of its stream, and
/// its sequence number.
type Rank = (bool, u64, u64);

impl Portions {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.order).transfer_state(database, Singleton::BacklogOrder, direction)?;
        (self.fitting_count).transfer_state(database, Singleton::FittingCells, direction)?;
        (self.unordered_bytes).transfer_state(database, Singleton::UnorderedBytes, direction)
    }

    pub fn handle_new_subscription(&mut self) {
        self.pass = None;
    }

    pub fn handle_drain(&mut self, has_unordered_records: bool) {
        if !self.order.is_empty() || *self.fitting_count > 0 {
            (*self.order, *self.fitting_count) = (Vec::new(), 0);
        }
        if *self.unordered_bytes > 0 && !has_unordered_records {
            *self.unordered_bytes = 0;
        }
    }

    /// Removes the messages of a backlog that have no room yet from `groups`, and returns their IDs.
    ///
    /// Fails with [`StorageError::Full`] if there are any, and no pass may start.
    pub fn skip_messages(
        &mut self,
        groups: &mut FragmentGroups,
        (free_bytes, follows_drain): (u64, bool),
        (history, reassembly): (&History, &mut Reassembly),
        context: &mut Context,
    ) -> StorageResult<BTreeSet<MessageId>> {
        let pass = match &mut self.pass {
            Some(pass) => pass,
            pass => pass.insert(Pass::new(
                &self.order,
                free_bytes,
                history,
                &context.database,
            )?),
        };
        let (mut other_ids, mut other_bytes) = (BTreeSet::new(), 0);
        for (&id, fragments) in groups.iter() {
            let cell_bytes = STORED_CELL_BYTES * fragments.len() as u64;
            if pass.portion_ids.contains(&id.message_id) {
                pass.pending_bytes = pass.pending_bytes.saturating_sub(cell_bytes);
            } else if id.kind != MessageKind::Status {
                other_ids.insert(id);
                other_bytes += cell_bytes + STORED_MESSAGE_BYTES;
            }
        }
        if other_ids.is_empty() {
            return Ok(other_ids);
        }
        let unreserved_bytes = free_bytes.saturating_sub(
            pass.pending_bytes + history.count_orphans() * pass.applied_record_bytes,
        );
        if pass.skipped.is_empty() {
            let cell_count = other_ids.iter().map(|id| groups[id].len() as u64).sum();
            let total_bytes = *self.unordered_bytes + other_bytes;
            if free_bytes < MIN_FREE_BYTES || unreserved_bytes >= LOW_SPACE_BYTES + other_bytes {
                return Ok(BTreeSet::new());
            } else if *self.fitting_count >= cell_count {
                *self.fitting_count -= cell_count;
                return Ok(BTreeSet::new());
            } else if pass.is_last
                && total_bytes <= (unreserved_bytes + *self.unordered_bytes) / UNORDERED_RATIO
            {
                *self.unordered_bytes = total_bytes;
                return Ok(BTreeSet::new());
            }
        }
        let mut skipped_ids = BTreeSet::new();
        for id in other_ids {
            // A copy of a device acks nothing in its original's mailbox, so each pass repeats the earlier portions.
            if is_stored(id, &groups[&id], (history, reassembly), context)? {
                continue;
            }
            let fragments = groups.remove(&id).expect("`id` is a key of `groups`");
            pass.is_partial |= follows_drain && pass.skipped.is_empty();
            let message = pass.skipped.entry(id).or_default();
            if follows_drain {
                // Its other cells are probably on their way.
                message.cell_count = id.fragment_count;
            }
            message.cell_count =
                (message.cell_count.saturating_add(fragments.len() as u16)).min(id.fragment_count);
            let start = (fragments.get(&0)).map(|start| parse_start(start));
            message.start = message.start.or(start);
            skipped_ids.insert(id);
        }
        match skipped_ids.is_empty() || context.status_pass.start_portion(context.timers.get_now())
        {
            true => Ok(skipped_ids),
            false => Err(StorageError::Full),
        }
    }

    /// Takes the cells that [`Self::skip_messages`] has skipped, and estimates from the first ones whether all fit.
    pub fn sample_cells(&mut self, cells: &[(CellId, MessageId)], free_bytes: u64) {
        let Some(pass) =
            (self.pass.as_mut()).filter(|pass| pass.samples.len() < SAMPLED_CELL_COUNT)
        else {
            return;
        };
        (pass.samples).extend(
            cells
                .iter()
                .map(|&(cell_id, id)| (cell_id, id.fragment_count)),
        );
        if pass.samples.len() < SAMPLED_CELL_COUNT {
            return;
        }
        let record_bytes = STORED_MESSAGE_BYTES + pass.applied_record_bytes;
        let sizes = (pass.samples.iter()).map(|&(_, fragment_count)| {
            STORED_CELL_BYTES + record_bytes / u64::from(fragment_count)
        });
        let cell_bytes = sizes.sum::<u64>() / pass.samples.len() as u64;
        let cell_count = estimate_cell_count(pass.samples.iter().map(|&(cell_id, _)| cell_id));
        let max_count = free_bytes.saturating_sub(pass.pending_bytes) / cell_bytes;
        *self.fitting_count = match cell_count <= max_count - max_count / SPARE_RATIO {
            true => cell_count,
            false => 0,
        };
    }

    /// Lists by author a number that precedes all skipped records, and the parent of the first record of the lowest message.
    pub fn list_lowest_seqs(
        &mut self,
        reassembly: &Reassembly,
        database: &mut Database,
    ) -> StorageResult<BTreeMap<DeviceId, (u64, RecordId)>> {
        let Some(pass) = self.pass.as_mut().filter(|pass| !pass.is_partial) else {
            return Ok(BTreeMap::new());
        };
        let mut lowest_parents = BTreeMap::new();
        for (&id, message) in &mut pass.skipped {
            if message.start.is_none() {
                let start = reassembly.read_stored_start(id, database)?;
                message.start = start.map(|start| parse_start(&start));
            }
            if let Some(MessageStart {
                parent: Some(parent),
                record_count,
            }) = message.start
            {
                // The records of a transfer may descend.
                let seq = (parent.position.seq).saturating_sub(u64::from(record_count) - 1);
                let lowest = lowest_parents.entry(parent.author).or_insert((seq, parent));
                *lowest = (seq, parent).min(*lowest);
            }
        }
        Ok(lowest_parents)
    }

    /// Lists the missing records that precede all skipped ones of their stream.
    pub fn list_leading_gaps(
        &mut self,
        (history, reassembly): (&History, &Reassembly),
        database: &mut Database,
    ) -> StorageResult<Vec<RecordRange>> {
        let lowest_seqs = self.list_lowest_seqs(reassembly, database)?;
        let gaps = lowest_seqs.into_values().filter_map(|(seq, parent)| {
            let after_seq = find_head_seq(parent.author, history);
            (after_seq < seq).then_some(RecordRange {
                author: parent.author,
                after_seq,
                last: parent.position,
            })
        });
        Ok(gaps.take(MAX_REPAIR_RANGES).collect())
    }

    /// Returns whether a skipped message may have a record of the gap that ends at `last`, or one that must precede
    /// its loss report. The pass has read every mailbox.
    ///
    /// Only the first records of a transfer are known, so it counts unless its sender satisfies `is_asked`.
    pub fn may_affect_gap(
        &self,
        last: RecordId,
        roster: &Roster,
        is_asked: impl Fn(DeviceId) -> bool,
    ) -> bool {
        let find_first_epoch = |id| roster.get_listing(id).map(|listing| listing.first_epoch);
        let may_precede = |parent: RecordId| match parent.author == last.author {
            true => parent.position.seq < last.position.seq,
            false => {
                roster.get_holder_id(parent.author) == roster.get_holder_id(last.author)
                    && find_first_epoch(parent.author) < find_first_epoch(last.author)
            }
        };
        // A message without its first fragment would be incomplete after a drain too.
        let mut starts = (self.pass.iter().flat_map(|pass| &pass.skipped))
            .filter_map(|(id, message)| Some((id.sender, message.start?)));
        starts.any(|(sender, start)| {
            start.parent.is_none_or(may_precede) || start.record_count > 1 && !is_asked(sender)
        })
    }

    /// Returns whether the pass has taken a portion, and has skipped more than `free_bytes`.
    pub fn has_left_more_than(&self, free_bytes: u64) -> bool {
        self.pass.as_ref().is_some_and(|pass| {
            let counts = (pass.skipped.values()).map(|message| u64::from(message.cell_count));
            !pass.portion_ids.is_empty() && counts.sum::<u64>() * FRAGMENT_BYTES as u64 > free_bytes
        })
    }

    pub fn is_pass_partial(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.is_partial)
    }

    /// Returns whether the pass has skipped a transfer from `sender`.
    pub fn has_skipped_transfer(&self, sender: DeviceId) -> bool {
        let mut ids = self.pass.iter().flat_map(|pass| pass.skipped.keys());
        ids.any(|id| id.sender == sender && id.kind == MessageKind::Transfer)
    }

    /// Stores the order of the messages that the pass has skipped. Returns whether the next pass should follow at
    /// once, because this one has had room for all of its order, or the next will. The messages behind the leading `gaps` wait.
    pub fn finish_pass(
        &mut self,
        history: &History,
        gaps: &[RecordRange],
        database: &mut Database,
    ) -> StorageResult<bool> {
        let Some(pass) = self.pass.take().filter(|pass| !pass.skipped.is_empty()) else {
            return Ok(false);
        };
        if pass.is_partial {
            (*self.order, *self.fitting_count) = (Vec::new(), 0);
            return Ok(true);
        }
        // One orphan shows that records wait for the gap, without which it is not deferred.
        let mut admitted_parents = BTreeSet::new();
        for gap in gaps {
            let orphan_seq = history.find_lowest_orphan_seq(gap.author, database)?;
            if orphan_seq.is_none_or(|seq| seq > gap.last.seq + 1) {
                admitted_parents.insert(gap.get_last_id());
            }
        }
        let mut messages = Vec::from_iter(pass.skipped.into_iter().map(|(id, message)| {
            // A message without its first fragment cannot be joined yet.
            let (mut rank, mut record_count) = ((true, u64::MAX, 0), 1);
            if let Some(start) = message.start {
                let is_admitted = start.parent.is_some_and(|id| admitted_parents.remove(&id));
                rank = compute_rank(start.parent, if is_admitted { &[] } else { gaps }, history);
                record_count = start.record_count;
            }
            (rank, (id.message_id, message.cell_count, record_count))
        }));
        messages.sort_unstable();
        let free_bytes = database.storage.estimate_free_bytes()?.unwrap_or(0);
        let order = messages.iter().map(|&(_, entry)| entry);
        *self.order =
            Vec::from_iter(order.take((free_bytes / FREE_BYTES_PER_ORDER_ENTRY) as usize));
        (*self.unordered_bytes, *self.fitting_count) = (0, 0);
        let next_pass = Pass::new(&self.order, free_bytes, history, database)?;
        let is_last = next_pass.portion_ids.len() == messages.len();
        if !is_last && !gaps.is_empty() {
            (self.order).truncate(messages.partition_point(|&((is_blocked, ..), _)| !is_blocked));
        }
        let has_portion = !next_pass.portion_ids.is_empty() && !self.order.is_empty();
        Ok(has_portion && (pass.is_last || pass.portion_ids.is_empty() || is_last))
    }
}

impl Pass {
    fn new(
        order: &BacklogOrder,
        free_bytes: u64,
        history: &History,
        database: &Database,
    ) -> StorageResult<Self> {
        let applied_record_bytes =
            APPLIED_RECORD_BYTES * u64::from(database.storage.is_log_limited()?);
        let (mut portion_ids, mut pending_bytes, mut largest_bytes) = (BTreeSet::new(), 0, 0);
        // The orphans may also wait for a repair, so they must not keep every portion small.
        let mut applied_bytes =
            (history.count_orphans() * applied_record_bytes).min(free_bytes / 2);
        for &(id, cell_count, record_count) in order {
            let content_bytes = u64::from(cell_count) * FRAGMENT_BYTES as u64;
            let stored_bytes = u64::from(cell_count) * STORED_CELL_BYTES
                + u64::from(record_count) * STORED_MESSAGE_BYTES;
            // The transaction that joins a message needs its size once more.
            largest_bytes = content_bytes.max(largest_bytes);
            applied_bytes += u64::from(record_count) * applied_record_bytes;
            let spare_bytes = (largest_bytes + applied_bytes).max(free_bytes / SPARE_RATIO);
            let needed_bytes = match portion_ids.is_empty() {
                // The estimate must not keep out the next blob.
                true => content_bytes,
                false => pending_bytes + stored_bytes + spare_bytes,
            };
            if needed_bytes > free_bytes {
                break;
            }
            portion_ids.insert(id);
            pending_bytes += stored_bytes;
        }
        Ok(Self {
            applied_record_bytes,
            is_last: portion_ids.len() == order.len(),
            portion_ids,
            pending_bytes,
            skipped: BTreeMap::new(),
            is_partial: false,
            samples: Vec::new(),
        })
    }
}

/// Returns whether the message `id` has been joined before, so that `fragments` take no space.
fn is_stored(
    id: MessageId,
    fragments: &Fragments,
    (history, reassembly): (&History, &mut Reassembly),
    context: &mut Context,
) -> StorageResult<bool> {
    let database = &mut context.database;
    let (1, Some(content)) = (id.fragment_count, fragments.get(&0)) else {
        return reassembly.is_completed(id, database);
    };
    let records = parse_records(content.clone(), id.kind, id.sender, id.sender);
    for (record, _) in records.unwrap_or_default() {
        match history.get_stream(record.id.author) {
            Some(stream) if stream.has_record(record.id.position, database)? => {}
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// Keeps only the statuses and the deletions of `groups`, for a pass that has no room for other records.
///
/// It stores the first fragment of a deletion, so the next pass recognizes those that have preceded it.
pub(crate) fn retain_statuses_and_deletions(
    groups: &mut FragmentGroups,
    reassembly: &Reassembly,
    database: &mut Database,
) -> StorageResult {
    for (id, fragments) in std::mem::take(groups) {
        let start = match fragments.get(&0) {
            _ if id.kind != MessageKind::Original => None,
            Some(start) => Some(start.clone()),
            None => reassembly.read_stored_start(id, database)?,
        };
        let is_deletion = start.is_some_and(|start| {
            matches!(&codec::decode_next::<RecordBatch>(&mut &start[..]).as_deref(),
                Ok([copy]) if copy.header.get_kind() == RecordKind::Deletion)
        });
        if is_deletion || id.kind == MessageKind::Status {
            groups.insert(id, fragments);
        }
    }
    Ok(())
}

/// Estimates how many cells the relay pushes from the first of `cell_ids` on, before those of the other priority.
///
/// It pushes them by ascending ID, and IDs are uniformly random. The quartiles ignore new cells that have overtaken.
fn estimate_cell_count(cell_ids: impl Iterator<Item = CellId>) -> u64 {
    let mut positions = Vec::from_iter(cell_ids.map(|id| u128::from_be_bytes(id.0) as f64));
    positions.sort_by(f64::total_cmp);
    let quarter_count = positions.len() / 4;
    let (first, last) = (positions[quarter_count], positions[3 * quarter_count]);
    let later_count = (2 * quarter_count) as f64 * (u128::MAX as f64 - first) / (last - first);
    (later_count as u64).saturating_add(quarter_count as u64)
}

fn parse_start(mut start: &[u8]) -> MessageStart {
    let record_count = codec::decode_next(&mut start).unwrap_or(0_usize);
    let mut copies =
        (0..record_count).map_while(|_| codec::decode_next::<RecordCopy>(&mut start).ok());
    let first = copies.find(|copy| !matches!(copy.share, Some(ShareCopy::Attached(_))));
    let first = first.filter(|copy| copy.header.get_kind() != RecordKind::Deletion);
    MessageStart {
        parent: first.map(|RecordCopy { header, .. }| RecordId {
            author: header.author,
            position: header.parent,
        }),
        record_count: u16::try_from(record_count).unwrap_or(u16::MAX),
    }
}

/// Returns the rank of a message whose first record follows `parent`.
fn compute_rank(parent: Option<RecordId>, gaps: &[RecordRange], history: &History) -> Rank {
    let Some(RecordId { author, position }) = parent else {
        return Rank::default();
    };
    let distance = position.seq.saturating_sub(find_head_seq(author, history));
    let is_blocked = gaps.iter().any(|gap| gap.author == author);
    (is_blocked, distance, position.seq)
}

fn find_head_seq(author: DeviceId, history: &History) -> u64 {
    (history.get_stream(author)).map_or(0, |stream| stream.get_highest_seq())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn estimates_the_remaining_cells_beside_new_ones() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut cell_ids = Vec::from_iter((0..40_000).map(|_| CellId(rng.random())));
        cell_ids.sort();
        for start in [0, 20_000, 39_000] {
            let new_ids = [(); 8].map(|()| CellId(rng.random()));
            let samples = cell_ids[start..][..120].iter().copied().chain(new_ids);

            let ratio = estimate_cell_count(samples) as f64 / (40_000 - start) as f64;

            assert!((0.7..1.4).contains(&ratio), "start={start} ratio={ratio}");
        }
    }
}
