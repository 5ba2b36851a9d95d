//! How a device takes a backlog that exceeds its free space: in portions, each of which its app can prune.
//!
//! A mailbox has no order, and only a message's first fragment names its record. So a backlog is useless until
//! nearly all of it has arrived. A device with little free space therefore stores only a small part of it at
//! random. It *skips* the other cells, which it does not ack, and learns their order. Each later
//! [pass](crate::transport::status_pass) stores the first messages of that order that fit.
//!
//! To the protocol, a pass that skips a cell is an interrupted drain. The relay sees which cells share a portion,
//! and no order within one.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::codec;

use super::reassembly::{FragmentGroups, Fragments, MessageId, Reassembly};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::record::{MAX_BLOB_BYTES, RecordKind};
use crate::base::storage::{StorageError, StorageResult};
use crate::history::{History, parse_records};
use crate::message::envelope::{FRAGMENT_BYTES, MessageKind};
use crate::message::{RecordCopy, ShareCopy};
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

/// The order takes at most about a sixth of the free space.
const FREE_BYTES_PER_ORDER_ENTRY: u64 = 64;

/// The ID and the number of skipped cells of each message, beginning with those that the inbox needs first.
pub(crate) type BacklogOrder = Vec<(u64, u16)>;

#[derive(Default)]
pub(crate) struct Portions {
    order: Cached<BacklogOrder>,
    /// The storage that cells outside of a portion have taken in a low space, since the last drain or pass.
    unordered_bytes: Cached<u64>,
    /// That of the open subscription, from its first data cell on.
    pass: Option<Pass>,
}

struct Pass {
    portion_ids: BTreeSet<u64>,
    /// The storage that the cells of the portion still need.
    pending_bytes: u64,
    /// The portion is the rest of the order, so cells that have arrived since may be stored too.
    is_last: bool,
    skipped: BTreeMap<MessageId, SkippedMessage>,
}

#[derive(Default)]
struct SkippedMessage {
    cell_count: u16,
    /// Unknown until the first fragment has arrived.
    rank: Option<Rank>,
}

/// How far the first record of a message is beyond the head of its stream, and its sequence number.
type Rank = (u64, u64);

impl Portions {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.order).transfer_state(database, Singleton::BacklogOrder, direction)?;
        (self.unordered_bytes).transfer_state(database, Singleton::UnorderedBytes, direction)
    }

    pub fn handle_new_subscription(&mut self) {
        self.pass = None;
    }

    pub fn handle_drain(&mut self) {
        if !self.order.is_empty() || *self.unordered_bytes > 0 {
            (*self.order, *self.unordered_bytes) = (Vec::new(), 0);
        }
    }

    /// Removes the messages of a backlog that have no room yet from `groups`, and returns their IDs.
    ///
    /// Fails with [`StorageError::Full`] if there are any, and no pass may start.
    pub fn skip_messages(
        &mut self,
        groups: &mut FragmentGroups,
        free_bytes: u64,
        (history, reassembly): (&History, &mut Reassembly),
        context: &mut Context,
    ) -> StorageResult<BTreeSet<MessageId>> {
        let pass = (self.pass).get_or_insert_with(|| Pass::new(&self.order, free_bytes));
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
        let unreserved_bytes = free_bytes.saturating_sub(pass.pending_bytes);
        if pass.skipped.is_empty() {
            let total_bytes = *self.unordered_bytes + other_bytes;
            if free_bytes < MIN_FREE_BYTES || unreserved_bytes >= LOW_SPACE_BYTES + other_bytes {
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
            let message = pass.skipped.entry(id).or_default();
            message.cell_count =
                (message.cell_count.saturating_add(fragments.len() as u16)).min(id.fragment_count);
            let rank = (fragments.get(&0)).map(|start| compute_rank(start, history));
            message.rank = message.rank.or(rank);
            skipped_ids.insert(id);
        }
        match skipped_ids.is_empty() || context.status_pass.start_portion(context.timers.get_now())
        {
            true => Ok(skipped_ids),
            false => Err(StorageError::Full),
        }
    }

    /// Stores the order of the messages that the pass has skipped. Returns whether the next pass should follow at
    /// once, because it takes the first portion or the last.
    pub fn finish_pass(
        &mut self,
        (history, reassembly): (&History, &Reassembly),
        database: &mut Database,
    ) -> StorageResult<bool> {
        let Some(pass) = self.pass.take().filter(|pass| !pass.skipped.is_empty()) else {
            return Ok(false);
        };
        let mut messages = Vec::new();
        for (id, message) in pass.skipped {
            let rank = match message.rank {
                None => (reassembly.read_stored_start(id, database)?)
                    .map(|start| compute_rank(&start, history)),
                rank => rank,
            };
            // A message without its first fragment cannot be joined yet.
            let rank = rank.unwrap_or((u64::MAX, 0));
            messages.push((rank, id.message_id, message.cell_count));
        }
        messages.sort_unstable();
        let free_bytes = database.storage.estimate_free_bytes()?.unwrap_or(0);
        let order = messages.iter().map(|&(_, id, cell_count)| (id, cell_count));
        *self.order =
            Vec::from_iter(order.take((free_bytes / FREE_BYTES_PER_ORDER_ENTRY) as usize));
        *self.unordered_bytes = 0;
        let portion_count = Pass::new(&self.order, free_bytes).portion_ids.len();
        Ok(portion_count > 0 && (pass.portion_ids.is_empty() || portion_count == messages.len()))
    }
}

impl Pass {
    fn new(order: &BacklogOrder, free_bytes: u64) -> Self {
        let (mut portion_ids, mut pending_bytes, mut largest_bytes) = (BTreeSet::new(), 0, 0);
        for &(id, cell_count) in order {
            let content_bytes = u64::from(cell_count) * FRAGMENT_BYTES as u64;
            let stored_bytes = u64::from(cell_count) * STORED_CELL_BYTES + STORED_MESSAGE_BYTES;
            // The transaction that joins a message needs its size once more.
            largest_bytes = content_bytes.max(largest_bytes);
            let needed_bytes = match portion_ids.is_empty() {
                // The estimate must not keep out the next blob.
                true => content_bytes,
                false => pending_bytes + stored_bytes + largest_bytes.max(free_bytes / SPARE_RATIO),
            };
            if needed_bytes > free_bytes {
                break;
            }
            portion_ids.insert(id);
            pending_bytes += stored_bytes;
        }
        Self {
            is_last: portion_ids.len() == order.len(),
            portion_ids,
            pending_bytes,
            skipped: BTreeMap::new(),
        }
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

/// Ranks the message that begins with `start`. A deletion frees space wherever it is in its stream, so it is first.
fn compute_rank(mut start: &[u8], history: &History) -> Rank {
    let record_count = codec::decode_next(&mut start).unwrap_or(0_usize);
    let mut copies =
        (0..record_count).map_while(|_| codec::decode_next::<RecordCopy>(&mut start).ok());
    let first = copies.find(|copy| !matches!(copy.share, Some(ShareCopy::Attached(_))));
    match first.filter(|copy| copy.header.get_kind() != RecordKind::Deletion) {
        Some(RecordCopy { header, .. }) => {
            let stream = history.get_stream(header.author);
            let head_seq = stream.map_or(0, |stream| stream.get_highest_seq());
            (
                header.parent.seq.saturating_sub(head_seq),
                header.parent.seq,
            )
        }
        None => (0, 0),
    }
}
