//! Joins fragments into messages. They arrive in any order, and any number of times.
//!
//! In a long backlog, each fragment of a small message would need writes at random keys, so that every
//! commit rewrote most of the storage's index. Those fragments wait in the *spool*: a few buckets,
//! which are joined in memory.

mod cleanup;
mod completed;
mod head_requests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::cleanup::CleanupInputs;
use self::completed::CompletedMessages;
pub(crate) use self::head_requests::HeadRequests;
#[cfg(test)]
pub(crate) use self::{
    cleanup::MAX_CELLS_PER_SENDER, completed::MessageDigest, head_requests::HeadRequest,
};
use crate::base::database::{Cached, Database, Direction, Key, PagedScan, Singleton, Table};
use crate::base::identity::DeviceId;
use crate::base::record::MAX_BLOB_BYTES;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::message::envelope::{
    FRAGMENT_BYTES, Fragment, MessageKind, RunSeed, apply_content_cipher,
};
use crate::message::read_first_salt;
use crate::transport::context::Context;
use crate::transport::outgoing::MAX_PRIORITY_CELLS;

/// Cells of a backlog from which the spool is used.
const MIN_SPOOLED_BACKLOG_CELLS: usize = 1024;

/// Twice a default mailbox. Beyond it fragments take the path that discards duplicates, so a relay
/// that replays cells cannot fill the storage.
const MAX_SPOOLED_FRAGMENTS: u64 = 131_072;

/// A commit joins messages of at most one in this many free bytes. The last cells of a backlog complete all its
/// large messages, and a transaction needs the space of what it rewrites.
const JOINED_RATIO: u64 = 4;

/// The fragments of a default mailbox make 1 MiB per bucket.
const SPOOL_BUCKET_COUNT: u64 = 64;

#[derive(Default)]
pub(crate) struct Reassembly {
    stored: Cached<StoredReassembly>,
    completed: CompletedMessages,
    pub head_requests: HeadRequests,
    /// [`StoredReassembly::change_count`] at the last cleanup.
    cleaned_change_count: u64,
    /// No record was missing in the last commit with drained mailboxes.
    was_complete: bool,
    /// The peers that have owed a repair answer since the last drain.
    requested_ids: BTreeSet<DeviceId>,
    /// The bytes of stored messages that this commit may join, or `None` if there is no limit.
    max_joined_bytes: Option<u64>,
    joined_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredReassembly {
    /// Messages of which some fragments are stored.
    partial_count: u64,
    /// Counts changes to them, and so orders them by age without a clock.
    change_count: u64,
    /// Complete messages that were too large for the process or the commit that received them.
    unassembled: Vec<MessageId>,
    spooled_count: u64,
}

/// Names a message. Fragments that disagree about the kind or the count belong to different ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MessageId {
    pub sender: DeviceId,
    pub message_id: u64,
    pub kind: MessageKind,
    pub fragment_count: u16,
}

/// Fragments of one message, by index.
pub(crate) type Fragments = BTreeMap<u16, Bytes>;

/// Fragments by message.
pub(crate) type FragmentGroups = BTreeMap<MessageId, Fragments>;

/// The stored progress of an incomplete message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Partial {
    id: MessageId,
    /// One bit per fragment.
    received_bits: Vec<u8>,
    received_count: usize,
    /// [`StoredReassembly::change_count`] at its last fragment.
    changed_at: u64,
}

/// A message whose fragments are copied into place in any order.
struct MessageBuffer {
    content: Vec<u8>,
    fragment_lengths: Vec<usize>,
    /// The index and seed of each fragment from a shared cell.
    seeds: Vec<(usize, RunSeed)>,
}

/// Returns whether a part of a transfer from `sender` is stored.
pub(crate) fn has_partial_transfer(
    sender: DeviceId,
    database: &mut Database,
) -> StorageResult<bool> {
    let mut scan = PagedScan::<Partial>::with_prefix(Key::new(Table::Partial).with_device(sender));
    while let Some((_, partial)) = scan.read_next(database)? {
        if partial.id.kind == MessageKind::Transfer {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn insert_fragment(
    groups: &mut FragmentGroups,
    sender: DeviceId,
    fragment: Fragment,
) -> MessageId {
    let Fragment { header, data, .. } = fragment;
    let id = MessageId {
        sender,
        message_id: header.message_id,
        kind: header.kind,
        fragment_count: header.count,
    };
    groups.entry(id).or_default().insert(header.index, data);
    id
}

impl Reassembly {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.completed.transfer_state(database, direction)?;
        self.head_requests.transfer_state(database, direction)?;
        self.stored
            .transfer_state(database, Singleton::Reassembly, direction)
    }

    pub fn has_spooled_fragments(&self) -> bool {
        self.stored.spooled_count > 0
    }

    /// Returns whether a later commit of this process joins stored fragments, without a further cell.
    pub fn has_joinable_fragments(&self, context: &Context) -> bool {
        self.has_spooled_fragments() || (self.stored.unassembled.iter()).any(|id| id.fits(context))
    }

    pub fn is_completed(&mut self, id: MessageId, database: &mut Database) -> StorageResult<bool> {
        self.completed.contains(id, database)
    }

    /// Returns the start of the incomplete message `id`, if it is stored outside the spool.
    pub fn read_stored_start(
        &self,
        id: MessageId,
        database: &mut Database,
    ) -> StorageResult<Option<Bytes>> {
        let fragments: Option<Fragments> = database.get(id.get_fragment_key(0))?;
        Ok(fragments.and_then(|mut fragments| fragments.remove(&0)))
    }

    pub fn count_partial(&self) -> u64 {
        self.stored.partial_count
    }

    pub fn count_unassembled(&self) -> u64 {
        self.stored.unassembled.len() as u64
    }

    /// Moves fragments from `groups` to the spool while a long backlog brings small messages.
    /// Otherwise adds one bucket of the spool, and the stored messages that this process may assemble.
    pub fn exchange_fragments(
        &mut self,
        groups: &mut FragmentGroups,
        (backlog_cell_count, free_bytes): (usize, Option<u64>),
        context: &mut Context,
    ) -> StorageResult {
        (self.max_joined_bytes, self.joined_bytes) =
            (free_bytes.map(|bytes| bytes / JOINED_RATIO), 0);
        let unassembled = self.stored.unassembled.iter();
        for &id in unassembled.filter(|id| id.fits(context)) {
            groups.entry(id).or_default();
        }
        let is_small = |id: &MessageId| {
            id.kind != MessageKind::Status && usize::from(id.fragment_count) <= MAX_PRIORITY_CELLS
        };
        // The relay pushes the small messages first.
        let is_arriving = backlog_cell_count >= MIN_SPOOLED_BACKLOG_CELLS
            && groups
                .keys()
                .all(|id| id.kind == MessageKind::Status || is_small(id));
        if is_arriving && self.stored.spooled_count < MAX_SPOOLED_FRAGMENTS {
            let is_spooled = |id: &MessageId, fragments: &mut Fragments| {
                is_small(id) && fragments.len() < id.fragment_count.into()
            };
            self.append_to_spool(groups.extract_if(.., is_spooled), &mut context.database)?;
        } else if self.has_spooled_fragments() {
            self.take_bucket(groups, &mut context.database)?;
            context
                .timers
                .restart(Timer::Spool, Duration::from_millis(1));
        }
        Ok(())
    }

    /// Returns the message if `fragments` complete it, and stores them otherwise.
    pub fn merge_fragments(
        &mut self,
        id: MessageId,
        mut fragments: Fragments,
        accepts_duplicate: bool,
        context: &mut Context,
    ) -> StorageResult<Option<Bytes>> {
        let (fragment_count, may_assemble) = (usize::from(id.fragment_count), id.fits(context));
        if fragment_count == 1 {
            return Ok(fragments.remove(&0));
        }
        let database = &mut context.database;
        if !accepts_duplicate && self.completed.contains(id, database)? {
            return Ok(None);
        }
        let stored: Option<Partial> = match self.stored.partial_count {
            0 => None,
            _ => database.get(id.get_key())?,
        };
        if let Some(partial) = &stored {
            fragments.retain(|&index, _| !partial.has_fragment(index));
        }
        let stored_count = stored.as_ref().map_or(0, |partial| partial.received_count);
        let is_complete = stored_count + fragments.len() == fragment_count;
        let is_postponed = is_complete
            && may_assemble
            && stored.is_some()
            && id.kind != MessageKind::Status
            && !self.admit_join((fragment_count * FRAGMENT_BYTES) as u64);
        if is_postponed {
            (context.timers).restart(Timer::Spool, Duration::from_millis(1));
        } else if is_complete && may_assemble {
            let mut content = MessageBuffer::new(fragment_count);
            content.insert_fragments(fragments);
            if stored.is_some() {
                self.take_partial(id, database, |fragments| {
                    content.insert_fragments(fragments)
                })?;
            }
            self.completed.insert(id, database)?;
            return Ok(Some(content.finish()));
        }
        let Some(&first_index) = fragments.keys().next() else {
            return Ok(None);
        };
        let counters = &mut *self.stored;
        counters.unassembled.extend(is_complete.then_some(id));
        counters.partial_count += u64::from(stored.is_none());
        let mut partial = stored.unwrap_or_else(|| Partial {
            id,
            received_bits: vec![0; fragment_count.div_ceil(8)],
            received_count: 0,
            changed_at: 0,
        });
        partial.changed_at = counters.change_count;
        counters.change_count += 1;
        partial.received_count += fragments.len();
        for index in fragments.keys() {
            partial.received_bits[usize::from(index / 8)] |= 1 << (index % 8);
        }
        // One entry for all of them, because an entry costs far more than its bytes.
        database.put(id.get_fragment_key(first_index), &fragments)?;
        database.put(id.get_key(), &partial)?;
        Ok(None)
    }

    /// Returns whether this commit may join another stored message. It may join one of any size.
    fn admit_join(&mut self, message_bytes: u64) -> bool {
        let joined_bytes = self.joined_bytes + message_bytes;
        let is_admitted = self.joined_bytes == 0
            || (self.max_joined_bytes).is_none_or(|max_bytes| joined_bytes <= max_bytes);
        if is_admitted {
            self.joined_bytes = joined_bytes;
        }
        is_admitted
    }

    fn append_to_spool(
        &mut self,
        groups: impl Iterator<Item = (MessageId, Fragments)>,
        database: &mut Database,
    ) -> StorageResult {
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        for (id, fragments) in groups {
            if self.completed.contains(id, database)? {
                continue;
            }
            let bucket = buckets.entry(id.message_id % SPOOL_BUCKET_COUNT);
            bucket.or_default().push((id, fragments));
        }
        for (bucket, groups) in buckets {
            let counters = &mut *self.stored;
            let key = Key::new(Table::Spool).with_integer(bucket);
            database.put(key.with_integer(counters.change_count), &groups)?;
            counters.change_count += 1;
            let counts = groups.iter().map(|(_, fragments)| fragments.len() as u64);
            counters.spooled_count += counts.sum::<u64>();
        }
        Ok(())
    }

    fn take_bucket(
        &mut self,
        groups: &mut FragmentGroups,
        database: &mut Database,
    ) -> StorageResult {
        let mut prefix = Key::new(Table::Spool);
        while let Some((key, spooled)) =
            database.take_first::<Vec<(MessageId, Fragments)>>(prefix)?
        {
            prefix = Key::new(Table::Spool).with_bytes(&key[1..][..size_of::<u64>()]);
            for (id, fragments) in spooled {
                self.stored.spooled_count -= fragments.len() as u64;
                groups.entry(id).or_default().extend(fragments);
            }
        }
        Ok(())
    }

    /// Deletes a stored message, and passes its fragments to `visit`.
    fn take_partial(
        &mut self,
        id: MessageId,
        database: &mut Database,
        mut visit: impl FnMut(Fragments),
    ) -> StorageResult {
        while let Some((_, fragments)) = database.take_first(id.get_fragment_prefix())? {
            visit(fragments);
        }
        self.stored.partial_count -= 1;
        self.stored.unassembled.retain(|other| *other != id);
        database.delete(id.get_key())
    }
}

impl Partial {
    fn has_fragment(&self, index: u16) -> bool {
        self.received_bits[usize::from(index / 8)] & (1 << (index % 8)) != 0
    }
}

impl MessageBuffer {
    fn new(fragment_count: usize) -> Self {
        Self {
            content: vec![0; fragment_count * FRAGMENT_BYTES],
            fragment_lengths: vec![0; fragment_count],
            seeds: Vec::new(),
        }
    }

    fn insert_fragments(&mut self, fragments: Fragments) {
        for (index, data) in fragments {
            let index = usize::from(index);
            let (data, seed) = data.split_at(data.len().min(FRAGMENT_BYTES));
            self.seeds.extend(seed.try_into().map(|seed| (index, seed)));
            self.content[index * FRAGMENT_BYTES..][..data.len()].copy_from_slice(data);
            self.fragment_lengths[index] = data.len();
        }
    }

    /// Closes the gaps after short fragments. Only a modified sender has one before the last.
    fn finish(mut self) -> Bytes {
        let salt = read_first_salt(&self.content).unwrap_or_default();
        for (index, seed) in &self.seeds {
            let body = &mut self.content[index * FRAGMENT_BYTES..][..FRAGMENT_BYTES];
            apply_content_cipher(seed, &salt, *index, body);
        }
        let mut content_bytes = 0;
        for (index, length) in self.fragment_lengths.into_iter().enumerate() {
            let offset = index * FRAGMENT_BYTES;
            if offset > content_bytes {
                self.content
                    .copy_within(offset..offset + length, content_bytes);
            }
            content_bytes += length;
        }
        self.content.truncate(content_bytes);
        self.content.into()
    }
}

impl MessageId {
    /// Returns whether this process may hold the whole message in memory.
    pub fn fits(self, context: &Context) -> bool {
        // One fragment may be padding, and one the record's header.
        let blob_bytes = usize::from(self.fragment_count).saturating_sub(2) * FRAGMENT_BYTES;
        self.kind == MessageKind::Status || blob_bytes.min(MAX_BLOB_BYTES) <= context.max_blob_bytes
    }

    fn get_key(self) -> Key {
        Key::new(Table::Partial)
            .with_device(self.sender)
            .with_integer(self.message_id)
            .with_bytes(&[self.kind as u8])
            .with_bytes(&self.fragment_count.to_be_bytes())
    }

    /// Reverses [`Self::get_fragment_prefix`].
    pub fn from_fragment_key(key: &[u8]) -> Option<Self> {
        let (sender, rest) = key.get(1..)?.split_first_chunk()?;
        let (message_id, rest) = rest.split_first_chunk()?;
        let (kind, rest) = rest.split_at_checked(1)?;
        Some(Self {
            sender: DeviceId(*sender),
            message_id: u64::from_be_bytes(*message_id),
            kind: sorrel_wire::codec::decode(kind).ok()?,
            fragment_count: u16::from_be_bytes(*rest.first_chunk()?),
        })
    }

    pub fn get_fragment_prefix(self) -> Key {
        Key::new(Table::Fragment).with_bytes(&self.get_key()[1..])
    }

    /// Returns the key of the stored fragments whose lowest index is `first_index`.
    fn get_fragment_key(self, first_index: u16) -> Key {
        self.get_fragment_prefix()
            .with_bytes(&first_index.to_be_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_full_short_and_empty_fragments_in_index_order() {
        let fragments = [FRAGMENT_BYTES, 3, 0, FRAGMENT_BYTES, 5].map(|length| {
            (0..length)
                .map(|offset| (offset + length) as u8)
                .collect::<Bytes>()
        });
        let mut buffer = MessageBuffer::new(fragments.len());
        for indexes in [&[1, 4][..], &[3], &[0, 2]] {
            let selected = indexes
                .iter()
                .map(|&index| (index as u16, fragments[index].clone()));
            buffer.insert_fragments(selected.collect());
        }
        assert_eq!(buffer.finish(), fragments.concat());
    }
}
