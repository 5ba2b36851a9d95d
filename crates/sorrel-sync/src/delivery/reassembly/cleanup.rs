//! Deletes the incomplete messages that are superseded.
//!
//! Their fragments are acked, so they may be the only copy, and their sender counts them as confirmed.
//! Neither age nor number shows that a message is superseded. Only these facts do:
//!
//! - Its first fragment names records that are applied, or a status that is not the newest.
//! - It is a transfer, and no record is missing.
//! - Its sender is no member, and the sealed mailboxes are drained.
//! - It is a status or an original, and no record is missing that its sender had signed when it answered a
//!   later [request](super::head_requests). An original with its first fragment causes that request only after a
//!   delay. It is usually still being uploaded, but a restored sender may never have had it.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::codec;

use super::{Fragments, MessageId, Partial, Reassembly};
use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::identity::DeviceId;
use crate::base::record::RecordHeader;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::base::timing::FRAGMENT_CHECK_DELAY;
use crate::delivery::repair::Repair;
use crate::history::{History, StoredRecord};
use crate::message::envelope::{FRAGMENT_BYTES, MessageKind};
use crate::message::{RecordBatch, Status};
use crate::peers::exchange::Exchange;
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// Most storage for the incomplete messages of one sender, in cells: twice a default mailbox. An
/// unmodified sender leaves at most one mailbox of them, when it releases a backlog that is partly read.
pub(crate) const MAX_CELLS_PER_SENDER: usize = 131_072;

/// Changes to incomplete messages after which a connection that stays open repeats the cleanup.
const CLEANUP_INTERVAL_CHANGES: u64 = 256;

/// What the cleanup reads of the other components.
pub(crate) struct CleanupInputs<'a> {
    pub group: &'a Group,
    pub roster: &'a Roster,
    pub exchange: &'a Exchange,
    pub repair: &'a Repair,
    pub history: &'a mut History,
    /// This device knows of every record that it is owed.
    pub knows_heads: bool,
    /// The mailboxes were drained in this commit.
    pub is_new_drain: bool,
}

impl Reassembly {
    /// Deletes the superseded messages, and asks the senders of those that it cannot identify. All
    /// mailboxes are drained.
    pub fn delete_superseded(
        &mut self,
        inputs: CleanupInputs,
        context: &mut Context,
    ) -> StorageResult {
        let (database, timers) = (&mut context.database, &mut context.timers);
        let is_check_due = timers.take_expired(Timer::FragmentCheck);
        let (group, history) = (inputs.group, &mut *inputs.history);
        let answered = self
            .head_requests
            .take_answered(|sender| has_all_records(sender, history, inputs.roster));
        let is_complete = inputs.knows_heads && history.count_missing_records() == 0;
        let was_complete = std::mem::replace(&mut self.was_complete, is_complete);
        let requested_ids = match inputs.is_new_drain {
            true => std::mem::take(&mut self.requested_ids),
            false => BTreeSet::new(),
        };
        let change_count = self.stored.change_count;
        // An answer and the originals duplicate each other, and the slower of them may stay incomplete.
        let is_repaired = is_complete && !self.requested_ids.is_empty();
        let is_due = inputs.is_new_drain
            || is_check_due
            || is_repaired && change_count > self.cleaned_change_count
            || !answered.is_empty()
            || is_complete && !was_complete
            || change_count >= self.cleaned_change_count + CLEANUP_INTERVAL_CHANGES;
        if self.stored.partial_count == 0 {
            timers.stop(Timer::FragmentCheck);
        }
        if !is_due || self.stored.partial_count == 0 {
            return Ok(());
        }
        self.cleaned_change_count = change_count;
        let mut cell_counts = BTreeMap::<_, usize>::new();
        let mut scan = PagedScan::<Partial>::with_prefix(Key::new(Table::Partial));
        while let Some((_, partial)) = scan.read_next(database)? {
            let (id, sender) = (partial.id, partial.id.sender);
            if partial.is_complete() {
                continue;
            }
            let is_identified = match id.kind {
                MessageKind::Original => partial.has_fragment(0) && !is_check_due,
                // It may have been for an earlier ID of this device, whose counters are unrelated.
                MessageKind::Status => false,
                MessageKind::Transfer => true,
            };
            let is_covered = answered.get(&sender) > Some(&partial.changed_at);
            let is_superseded = match id.kind {
                _ if !group.peers.contains_key(&sender) => true,
                MessageKind::Transfer if inputs.repair.awaits_answer(sender) => false,
                MessageKind::Transfer => {
                    // A request that outlasts the gaps is for records that were reported as lost. Its
                    // answer may overtake their cells, until the next drain.
                    let is_finished = inputs.repair.get_request(sender).is_none()
                        || inputs.is_new_drain && !requested_ids.contains(&sender);
                    is_complete && is_finished || are_records_applied(&partial, history, database)?
                }
                _ if !partial.has_fragment(0) => is_covered,
                MessageKind::Original => {
                    is_covered || are_records_applied(&partial, history, database)?
                }
                MessageKind::Status => {
                    let counter = Status::read_counter(&read_start(id, database)?);
                    let seen_counter = inputs.exchange.get_seen_counter(sender);
                    is_covered || counter.is_some_and(|counter| counter < seen_counter)
                }
            };
            if is_superseded {
                self.delete_message(id, database)?;
                continue;
            }
            *cell_counts.entry(sender).or_default() += partial.count_stored_cells();
            // On an open connection, the first fragment may only be late.
            let may_ask = inputs.is_new_drain
                || is_check_due
                || answered.contains_key(&sender)
                || is_repaired && !was_complete;
            if may_ask && !is_identified {
                self.head_requests
                    .start_request(sender, change_count, false);
            }
            if id.kind == MessageKind::Original {
                timers.start(Timer::FragmentCheck, FRAGMENT_CHECK_DELAY);
            }
        }
        cell_counts.retain(|_, &mut cell_count| cell_count > MAX_CELLS_PER_SENDER);
        for sender in cell_counts.into_keys() {
            self.replace_with_gap(sender, database)?;
        }
        Ok(())
    }

    /// Records the peers whose answer to a repair request is outstanding at the start of a commit.
    pub fn record_requests(&mut self, peer_ids: impl Iterator<Item = DeviceId>) {
        self.requested_ids.extend(peer_ids);
    }

    /// Deletes the messages whose records are all applied. That needs no drain.
    pub fn delete_applied(&mut self, history: &History, database: &mut Database) -> StorageResult {
        let mut scan = PagedScan::<Partial>::with_prefix(Key::new(Table::Partial));
        while let Some((_, partial)) = scan.read_next(database)? {
            if are_records_applied(&partial, history, database)? {
                self.delete_message(partial.id, database)?;
            }
        }
        Ok(())
    }

    /// Deletes the incomplete messages of `sender`, and records a gap for what they may have carried.
    fn replace_with_gap(&mut self, sender: DeviceId, database: &mut Database) -> StorageResult {
        let prefix = Key::new(Table::Partial).with_device(sender);
        let mut scan = PagedScan::<Partial>::with_prefix(prefix);
        while let Some((_, partial)) = scan.read_next(database)? {
            if !partial.is_complete() {
                self.take_partial(partial.id, database, drop)?;
            }
        }
        self.head_requests
            .start_request(sender, self.stored.change_count, true);
        Ok(())
    }

    /// Deletes a superseded message, and ignores its later fragments.
    fn delete_message(&mut self, id: MessageId, database: &mut Database) -> StorageResult {
        self.take_partial(id, database, drop)?;
        self.completed.insert(id, database)
    }
}

impl Partial {
    fn is_complete(&self) -> bool {
        self.received_count == usize::from(self.id.fragment_count)
    }

    fn count_stored_cells(&self) -> usize {
        self.received_count + self.received_bits.len() / FRAGMENT_BYTES
    }
}

/// Returns whether no record is missing in the streams that `sender` uploads: its own, and those of
/// its earlier IDs.
fn has_all_records(sender: DeviceId, history: &History, roster: &Roster) -> bool {
    let holder_id = roster.get_holder_id(sender);
    let authors = history.iterate_authors();
    let mut streams = authors
        .filter(|&author| roster.get_holder_id(author) == holder_id)
        .filter_map(|author| history.get_stream(author));
    streams.all(|stream| stream.count_missing_records() == 0)
}

/// Returns whether the start of `partial` names its records, and each of them is applied.
fn are_records_applied(
    partial: &Partial,
    history: &History,
    database: &mut Database,
) -> StorageResult<bool> {
    let id = partial.id;
    if id.kind == MessageKind::Status || !partial.has_fragment(0) {
        return Ok(false);
    }
    let Ok(batch) = codec::decode_next::<RecordBatch>(&mut &*read_start(id, database)?) else {
        return Ok(false);
    };
    for copy in batch {
        if !is_applied(&copy.header, history, database)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The signature covers the blob's hash, so it identifies a record whose signature was verified.
fn is_applied(
    header: &RecordHeader,
    history: &History,
    database: &mut Database,
) -> StorageResult<bool> {
    let seq = header.parent.seq.saturating_add(1);
    let records = StoredRecord::list_applied(header.author, seq, database)?;
    Ok(records.iter().any(|record| {
        record.header.get_signature_prefix() == header.get_signature_prefix()
            && !history.awaits_unproven_blob(record)
    }))
}

/// Returns the first fragment of the message `id`, and the consecutive ones that arrived with it.
fn read_start(id: MessageId, database: &mut Database) -> StorageResult<Vec<u8>> {
    let fragments: Fragments = database.get_required(id.get_fragment_key(0))?;
    let consecutive = fragments
        .into_iter()
        .zip(0..)
        .map_while(|((index, data), expected_index)| (index == expected_index).then_some(data));
    Ok(Vec::from_iter(consecutive).concat())
}
