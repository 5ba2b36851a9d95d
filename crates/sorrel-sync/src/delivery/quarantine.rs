//! The received deletions that have not taken effect, because their sender may have been removed.
//!
//! Their cells are acked, so they are stored. They are no part of the history, so no status names them, and no
//! transfer or export has them. `device::components::deletion_checks` decides when one leaves.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Key, PagedScan, Singleton, Table};
use crate::base::encoding::Tagged;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::history::{ArrivedRecord, DeletionList, ListedHashes, StoredRecord};
use crate::mailbox::reader::{Reader, Ticket};
use crate::message::Attachment;

#[derive(Default)]
pub(crate) struct Quarantine {
    stored: Cached<StoredQuarantine, Tagged>,
    check: Option<SealCheck>,
    /// The deletions of members from before the end of the drain have left. Later ones count as in flight.
    pub is_backlog_checked: bool,
    gap_state: Option<(u64, u64, u64)>,
    /// The number of arrivals and the epoch at this process's last interim check of former members.
    interim_state: Option<(u64, u64)>,
    /// An entry has left since [`Self::take_shrinkage`].
    has_shrunk: bool,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(Serialize, Deserialize))]
pub(crate) struct StoredQuarantine {
    #[n(0)]
    next_index: u64,
    /// Has the senders with an entry.
    #[n(1)]
    senders: BTreeMap<DeviceId, SenderState>,
    /// By the epoch in which a member has joined: the last epoch for which such a member has named all its records.
    /// This device counts as a member of epoch 0.
    #[n(3)]
    announced_epochs: BTreeMap<u64, u64>,
    /// A stream has continued after an entry since the quarantine was last empty.
    #[n(4)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    has_deferred_entry: Option<bool>,
    /// The devices whose removal or departure the app has requested, and for which this device has claimed no marker snapshot.
    #[n(5)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    removal_targets: Option<Vec<DeviceId>>,
    /// By former member: the last number in its marker snapshot, which the relay may lose.
    #[n(6)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    last_seqs: Option<BTreeMap<DeviceId, u64>>,
}

#[derive(Clone, Copy, Default, Encode, Decode)]
#[cfg_attr(test, derive(Serialize, Deserialize))]
pub(crate) struct SenderState {
    /// No entry is from the mailbox of a later epoch.
    #[n(0)]
    pub epoch: u64,
    /// The relay may have lost the seals of that epoch before an entry was written.
    #[n(1)]
    pub follows_relay_loss: bool,
}

/// A value of [`Table::QuarantinedDeletion`].
#[derive(Serialize, Deserialize)]
pub(crate) struct QuarantinedDeletion {
    /// Counts the arrivals.
    pub index: u64,
    /// Its first copy is from the mailbox of this epoch, or of an earlier one.
    pub epoch: u64,
    pub record: StoredRecord,
    predecessor: Option<RecordId>,
    attachment: Option<Attachment>,
    pub payload: Bytes,
}

/// A token for the own mailbox. The relay confirms it only if that has no seal.
struct SealCheck {
    ticket: Ticket,
    /// It was requested after the entries with a lower index had arrived.
    end_index: u64,
    follows_drain: bool,
}

impl Quarantine {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.stored).transfer_state(database, Singleton::Quarantine, direction)
    }

    pub fn get_senders(&self) -> &BTreeMap<DeviceId, SenderState> {
        &self.stored.senders
    }

    /// Returns the last epoch that a member has announced which has joined in `max_first_epoch` or earlier.
    pub fn get_announced_epoch(&self, max_first_epoch: u64) -> u64 {
        let announcements = self.stored.announced_epochs.range(..=max_first_epoch);
        announcements.map(|(_, &epoch)| epoch).max().unwrap_or(0)
    }

    /// Notes that a member which has joined in `first_epoch` has named all its records in `epoch`.
    pub fn record_announcement(&mut self, first_epoch: u64, epoch: u64) {
        if epoch > self.get_announced_epoch(first_epoch) {
            let epochs = &mut self.stored.announced_epochs;
            epochs.retain(|&first, &mut last| first < first_epoch || last > epoch);
            epochs.insert(first_epoch, epoch);
        }
    }

    pub fn list_removal_targets(&self) -> Vec<DeviceId> {
        self.stored.removal_targets.clone().unwrap_or_default()
    }

    pub fn insert_removal_target(&mut self, id: DeviceId) {
        if !self.list_removal_targets().contains(&id) {
            self.stored.removal_targets.get_or_insert_default().push(id);
        }
    }

    pub fn remove_removal_target(&mut self, id: DeviceId) {
        (self.stored.removal_targets.get_or_insert_default()).retain(|&other| other != id);
    }

    pub fn get_last_seq(&self, id: DeviceId) -> Option<u64> {
        self.stored.last_seqs.as_ref()?.get(&id).copied()
    }

    pub fn record_last_seq(&mut self, id: DeviceId, last_seq: Option<u64>) {
        if let Some(last_seq) = last_seq {
            (self.stored.last_seqs.get_or_insert_default()).insert(id, last_seq);
        }
    }

    pub fn count_arrivals(&self) -> u64 {
        self.stored.next_index
    }

    pub fn has_interim_check(&self, epoch: u64) -> bool {
        self.interim_state == Some((self.stored.next_index, epoch))
    }

    pub fn record_interim_check(&mut self, epoch: u64) {
        self.interim_state = Some((self.stored.next_index, epoch));
    }

    /// Returns whether a deletion has arrived, or one of the counts has changed, since the last call.
    pub fn update_gap_state(&mut self, missing_count: u64, orphan_count: u64) -> bool {
        let state = (self.stored.next_index, missing_count, orphan_count);
        self.gap_state.replace(state) != Some(state)
    }

    /// Notes that a stream continues after an entry.
    pub fn record_deferral(&mut self) {
        self.stored.has_deferred_entry = Some(true);
    }

    /// Returns whether an entry has left since the last call, for which repetitions may have waited.
    pub fn take_shrinkage(&mut self) -> bool {
        let has_shrunk =
            std::mem::take(&mut self.has_shrunk) && self.stored.has_deferred_entry.is_some();
        if has_shrunk && self.stored.senders.is_empty() {
            self.stored.has_deferred_entry = None;
        }
        has_shrunk
    }

    /// Returns the hashes whose repetitions must wait. There are none unless a stream has continued after an entry.
    pub fn load_listed_hashes(&self, database: &mut Database) -> StorageResult<ListedHashes> {
        let (mut hashes, prefix) = (ListedHashes::default(), Table::QuarantinedDeletion);
        let mut scan = PagedScan::<QuarantinedDeletion>::with_prefix(Key::new(prefix));
        while self.stored.has_deferred_entry.is_some()
            && let Some((_, deletion)) = scan.read_next(database)?
        {
            hashes.insert_list(&DeletionList::decode(&deletion.payload), database)?;
        }
        Ok(hashes)
    }

    /// Stores a deletion that `sender` has written to the mailbox of `epoch`, or to an earlier one.
    pub fn insert_deletion(
        &mut self,
        (record, payload): ArrivedRecord,
        (sender, epoch): (DeviceId, u64),
        database: &mut Database,
    ) -> StorageResult {
        let key = get_key(sender, record.id);
        let known = database.get::<QuarantinedDeletion>(key)?;
        // Of two copies, keep the one that does more: enter its stream, or tell the app.
        let rank = |attachment| match attachment {
            Some(Attachment::Listing) => 0,
            Some(Attachment::Pruned) => 1,
            None => 2,
        };
        if (known.as_ref()).is_some_and(|known| rank(known.attachment) >= rank(record.attachment)) {
            return Ok(());
        }
        let stored = &mut *self.stored;
        let state = stored.senders.entry(sender).or_default();
        state.epoch = state.epoch.max(epoch);
        let deletion = QuarantinedDeletion {
            index: stored.next_index,
            epoch: known.map_or(epoch, |known| known.epoch.min(epoch)),
            predecessor: record.arrived_predecessor,
            attachment: record.attachment,
            record,
            payload,
        };
        stored.next_index += 1;
        database.put(key, &deletion)
    }

    /// Scans the entries of `sender`, in no useful order.
    pub fn scan_deletions(sender: DeviceId) -> PagedScan<QuarantinedDeletion> {
        PagedScan::with_prefix(get_prefix(sender))
    }

    /// Removes the deletion `id` of `sender`, and returns it as it has arrived.
    pub fn take_deletion(
        &mut self,
        sender: DeviceId,
        id: RecordId,
        database: &mut Database,
    ) -> StorageResult<Option<ArrivedRecord>> {
        let Some(deletion) = database.get::<QuarantinedDeletion>(get_key(sender, id))? else {
            return Ok(None);
        };
        database.delete(get_key(sender, id))?;
        self.has_shrunk = true;
        if (database.scan_prefix::<QuarantinedDeletion>(get_prefix(sender), 1)?).is_empty() {
            self.stored.senders.remove(&sender);
        }
        let record = StoredRecord {
            arrived_predecessor: deletion.predecessor,
            attachment: deletion.attachment,
            ..deletion.record
        };
        Ok(Some((record, deletion.payload)))
    }

    /// Notes that the relay may have lost seals, before or after the arrival of the entries.
    pub fn handle_relay_loss(&mut self) {
        if (self.stored.senders.values()).any(|state| !state.follows_relay_loss) {
            for state in self.stored.senders.values_mut() {
                state.follows_relay_loss = true;
            }
        }
    }

    /// Notes that the senders which satisfy `is_member` were not removed before the relay's loss.
    pub fn handle_proven_epoch(&mut self, is_member: impl Fn(DeviceId) -> bool) {
        let senders = self.stored.senders.iter();
        let proven = senders.filter(|&(&id, state)| state.follows_relay_loss && is_member(id));
        for id in Vec::from_iter(proven.map(|(&id, _)| id)) {
            (self.stored.senders.entry(id)).and_modify(|state| state.follows_relay_loss = false);
        }
    }

    /// Requests a token for the entries so far, unless one is outstanding.
    pub fn start_check(&mut self, follows_drain: bool, reader: &mut Reader) {
        self.check.get_or_insert_with(|| SealCheck {
            ticket: reader.request_token(),
            end_index: self.stored.next_index,
            follows_drain,
        });
    }

    pub fn cancel_check(&mut self) {
        (self.check, self.is_backlog_checked) = (None, false);
    }

    /// Notes that a drain is under way, whose deletions no earlier check covers.
    pub fn handle_backlog(&mut self) {
        self.is_backlog_checked = false;
        if let Some(check) = &mut self.check {
            check.follows_drain = false;
        }
    }

    /// Once the token is confirmed, returns the index below which the entries have arrived before any seal.
    pub fn poll_check(&mut self, reader: &Reader) -> Option<u64> {
        let check = (self.check).take_if(|check| reader.is_confirmed(check.ticket))?;
        self.is_backlog_checked |= check.follows_drain;
        Some(check.end_index)
    }
}

fn get_prefix(sender: DeviceId) -> Key {
    Key::new(Table::QuarantinedDeletion).with_device(sender)
}

fn get_key(sender: DeviceId, id: RecordId) -> Key {
    get_prefix(sender).with_bytes(&id.position.hash.0)
}
