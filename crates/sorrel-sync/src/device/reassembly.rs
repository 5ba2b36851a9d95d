//! Joins fragments into messages. They arrive in any order, and any number of times.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Device;
use crate::database::{Key, PagedScan, Table};
use crate::envelope::{FRAGMENT_BYTES, Fragment, MAX_FRAGMENT_COUNT, MessageKind};
use crate::identity::DeviceId;
use crate::storage::{Storage, StorageError};

/// Most incomplete messages kept per sender after a drain: twice what its uploads can have begun.
const MAX_PARTIALS_PER_SENDER: usize = 128;

/// Most fragments kept per sender after a drain.
const MAX_FRAGMENTS_PER_SENDER: usize = 3 * MAX_FRAGMENT_COUNT;

/// Fragments of statuses and introductions after which a sweep does not wait for a drain: twice a
/// default mailbox. Their senders include removed devices and anyone with the link code.
pub(super) const MAX_UNSWEPT_CONTROL_FRAGMENTS: u64 = 131_072;

/// Names a message. Fragments that disagree about the kind or the count belong to different ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct MessageId {
    pub sender: DeviceId,
    pub message_id: u64,
    pub kind: MessageKind,
    pub fragment_count: u16,
}

/// Fragments of one message, by index.
pub(super) type Pieces = BTreeMap<u16, Bytes>;

/// Fragments by message.
pub(super) type FragmentGroups = BTreeMap<MessageId, Pieces>;

/// A message whose fragments are copied into place in any order.
struct MessageBuffer {
    content: Vec<u8>,
    piece_lengths: Vec<usize>,
}

/// The stored progress of an incomplete message.
#[derive(Serialize, Deserialize)]
pub(super) struct Partial {
    sender: DeviceId,
    kind: MessageKind,
    /// One bit per fragment.
    received_bits: Vec<u8>,
    received_count: usize,
    /// [`FragmentCounters::change_count`](crate::state::FragmentCounters) at its last fragment.
    changed_at: u64,
}

pub(super) fn group_fragments(fragments: Vec<(DeviceId, Fragment)>) -> FragmentGroups {
    let mut groups = FragmentGroups::new();
    for (sender, Fragment { header, data, .. }) in fragments {
        let id = MessageId {
            sender,
            message_id: header.message_id,
            kind: header.kind,
            fragment_count: header.count,
        };
        groups.entry(id).or_default().insert(header.index, data);
    }
    groups
}

impl<S: Storage> Device<S> {
    /// Deletes the oldest incomplete messages beyond each sender's limits.
    ///
    /// It runs when a drain completes, and considers only messages that got no fragment since
    /// `drain_start`: the mailbox does not have their missing fragments. Most are remains of
    /// replaced statuses and of duplicates. No clock is involved, so a wrong one drops nothing.
    pub(super) fn sweep_fragments(&mut self, drain_start: u64) -> Result<(), StorageError> {
        self.trim_partials(|partial| partial.changed_at < drain_start)
    }

    /// Applies each sender's limits to the incomplete messages that satisfy `is_stale`.
    fn trim_partials(&mut self, is_stale: impl Fn(&Partial) -> bool) -> Result<(), StorageError> {
        self.state.core.fragments.unswept_control_count = 0;
        if self.state.core.fragments.partial_count == 0 {
            return Ok(());
        }
        let mut stale_by_sender = BTreeMap::<_, Vec<_>>::new();
        let mut scan = PagedScan::<Partial>::with_prefix(Key::new(Table::Partial));
        while let Some((key, partial)) = scan.read_next(&mut self.database)? {
            if is_stale(&partial) {
                let stale = stale_by_sender.entry(partial.sender).or_default();
                stale.push((partial.changed_at, partial.received_count, key));
            }
        }
        for mut stale in stale_by_sender.into_values() {
            stale.sort_by_key(|&(changed_at, ..)| std::cmp::Reverse(changed_at));
            let mut fragment_count = 0;
            for (rank, (_, received_count, key)) in stale.into_iter().enumerate() {
                fragment_count += received_count;
                if rank >= MAX_PARTIALS_PER_SENDER || fragment_count > MAX_FRAGMENTS_PER_SENDER {
                    self.take_partial(key, drop)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the message if `pieces` complete it, and stores them otherwise.
    pub(super) fn merge_pieces(
        &mut self,
        id: MessageId,
        mut pieces: Pieces,
    ) -> Result<Option<Bytes>, StorageError> {
        let fragment_count = usize::from(id.fragment_count);
        if fragment_count == 1 {
            return Ok(pieces.remove(&0));
        }
        let key = id.get_key();
        let stored: Option<Partial> = match self.state.core.fragments.partial_count {
            0 => None,
            _ => self.database.get(key)?,
        };
        let is_received = |partial: &Partial, index: u16| {
            partial.received_bits[usize::from(index / 8)] & (1 << (index % 8)) != 0
        };
        if let Some(partial) = &stored {
            pieces.retain(|&index, _| !is_received(partial, index));
        }

        if stored.as_ref().map_or(0, |partial| partial.received_count) + pieces.len()
            == fragment_count
        {
            let mut content = MessageBuffer::new(fragment_count);
            content.insert_pieces(pieces);
            if stored.is_some() {
                self.take_partial(key, |pieces| content.insert_pieces(pieces))?;
            }
            return Ok(Some(content.finish()));
        }

        let counters = &mut self.state.core.fragments;
        counters.partial_count += u64::from(stored.is_none());
        let mut partial = stored.unwrap_or_else(|| Partial {
            sender: id.sender,
            kind: id.kind,
            received_bits: vec![0; fragment_count.div_ceil(8)],
            received_count: 0,
            changed_at: 0,
        });
        partial.changed_at = counters.change_count;
        counters.change_count += 1;
        if id.kind != MessageKind::Records {
            counters.unswept_control_count += pieces.len() as u64;
        }
        for index in pieces.keys() {
            partial.received_bits[usize::from(index / 8)] |= 1 << (index % 8);
            partial.received_count += 1;
        }
        // One entry for all of them, because an entry costs far more than its bytes.
        if let Some(first_index) = pieces.keys().next() {
            let pieces_key = get_fragment_prefix(key).with_bytes(&first_index.to_be_bytes());
            self.database.put(pieces_key, &pieces)?;
        }
        self.database.put(key, &partial)?;
        if counters.unswept_control_count > MAX_UNSWEPT_CONTROL_FRAGMENTS {
            self.trim_partials(|partial| partial.kind != MessageKind::Records)?;
        }
        Ok(None)
    }

    /// Deletes an incomplete message, and passes its fragments to `visit`.
    fn take_partial(
        &mut self,
        key: Key,
        mut visit: impl FnMut(Pieces),
    ) -> Result<(), StorageError> {
        while let Some((_, pieces)) = self.database.take_first(get_fragment_prefix(key))? {
            visit(pieces);
        }
        self.state.core.fragments.partial_count -= 1;
        self.database.delete(key)
    }
}

impl MessageBuffer {
    fn new(fragment_count: usize) -> Self {
        Self {
            content: vec![0; fragment_count * FRAGMENT_BYTES],
            piece_lengths: vec![0; fragment_count],
        }
    }

    fn insert_pieces(&mut self, pieces: Pieces) {
        for (index, data) in pieces {
            let index = usize::from(index);
            self.content[index * FRAGMENT_BYTES..][..data.len()].copy_from_slice(&data);
            self.piece_lengths[index] = data.len();
        }
    }

    /// Closes the gaps after short fragments. Only a modified sender has one before the last.
    fn finish(mut self) -> Bytes {
        let mut content_bytes = 0;
        for (index, length) in self.piece_lengths.into_iter().enumerate() {
            let offset = index * FRAGMENT_BYTES;
            if offset > content_bytes {
                (self.content).copy_within(offset..offset + length, content_bytes);
            }
            content_bytes += length;
        }
        self.content.truncate(content_bytes);
        self.content.into()
    }
}

impl MessageId {
    fn get_key(self) -> Key {
        Key::new(Table::Partial)
            .with_device(self.sender)
            .with_integer(self.message_id)
            .with_bytes(&[self.kind as u8])
            .with_bytes(&self.fragment_count.to_be_bytes())
    }
}

fn get_fragment_prefix(partial_key: Key) -> Key {
    Key::new(Table::Fragment).with_bytes(&partial_key[1..])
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
            let pieces = indexes
                .iter()
                .map(|&index| (index as u16, fragments[index].clone()));
            buffer.insert_pieces(pieces.collect());
        }
        assert_eq!(buffer.finish(), fragments.concat());
    }
}
