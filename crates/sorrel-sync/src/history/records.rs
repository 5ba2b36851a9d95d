//! Stored records, and the queries on a stream that read them.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::keys::{Alias, HashPrefix};
use super::packed::{load_first_page, load_page, pack_records};
use super::stream::Stream;
use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::identity::{DeviceId, Secret};
use crate::base::record::{
    PayloadHash, PayloadSalt, Position, RecordHeader, RecordId, RecordKind, compute_payload_hash,
};
use crate::base::shares::Share;
use crate::base::storage::{StorageError, StorageResult};
use crate::message::Attachment;
use crate::roster::Roster;

/// A record without its blob, which is stored apart. Once that is gone, it is stored as a [stub](super::packed).
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredRecord {
    pub id: RecordId,
    pub header: RecordHeader,
    pub payload_hash: PayloadHash,
    /// `None` once the blob is pruned.
    pub payload_salt: Option<PayloadSalt>,
    pub share: Option<Share>,
    /// The custody secret of another author's record, once two shares have been combined.
    pub secret: Option<Secret>,
    pub origin: Origin,
    /// The branch that it was appended to. Unused in an orphan.
    pub branch_index: usize,
    /// From the trailer of its message, until the history has stored it.
    #[serde(skip)]
    pub arrived_predecessor: Option<RecordId>,
    #[serde(skip)]
    pub arrived_alias: Option<Box<Alias>>,
    /// Set in a transfer, for a deletion that does not enter its stream.
    #[serde(skip)]
    pub attachment: Option<Attachment>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The app sent it from this storage.
    Local {
        /// For the blob's events. `None` once the blob is pruned.
        key: Option<String>,
        epoch: u64,
    },
    /// The author's own upload, which shows that the author holds it.
    Author,
    Holder,
    /// A deletion has erased its blob.
    Erased {
        deletion_id: RecordId,
        /// That of `Local`.
        local_epoch: Option<u64>,
    },
}

/// Reads the records on the path of one branch, in order.
pub(crate) struct BranchReader {
    branch_index: usize,
    after_seq: u64,
    through_seq: u64,
    rows: PagedScan<StoredRecord>,
    next_row: Option<StoredRecord>,
    /// The next packed records of the path. Pages are read only for the numbers that have no row.
    stubs: VecDeque<StoredRecord>,
    /// The pages are read through this number.
    loaded_seq: u64,
}

impl StoredRecord {
    pub fn new(
        header: RecordHeader,
        payload_hash: PayloadHash,
        payload_salt: PayloadSalt,
        origin: Origin,
    ) -> Self {
        Self {
            payload_salt: Some(payload_salt),
            ..Self::with_id(
                header.compute_id(&payload_hash),
                header,
                payload_hash,
                origin,
            )
        }
    }

    /// Returns a record without a blob.
    pub(super) fn with_id(
        id: RecordId,
        header: RecordHeader,
        payload_hash: PayloadHash,
        origin: Origin,
    ) -> Self {
        Self {
            id,
            header,
            payload_hash,
            payload_salt: None,
            share: None,
            secret: None,
            origin,
            branch_index: 0,
            arrived_predecessor: None,
            arrived_alias: None,
            attachment: None,
        }
    }

    pub fn load(
        table: Table,
        id: RecordId,
        database: &mut Database,
    ) -> StorageResult<Option<Self>> {
        match (database.get(Key::new(table).with_record(id))?, table) {
            (None, Table::Record) => {
                let stubs = load_page(id.author, id.position.seq, database)?;
                Ok(stubs.into_iter().find(|stub| stub.id == id))
            }
            (record, _) => Ok(record),
        }
    }

    /// Loads a record that is applied or is an orphan, and says which.
    pub fn load_with_table(
        id: RecordId,
        database: &mut Database,
    ) -> StorageResult<Option<(Self, Table)>> {
        for table in [Table::Record, Table::Orphan] {
            if let Some(record) = Self::load(table, id, database)? {
                return Ok(Some((record, table)));
            }
        }
        Ok(None)
    }

    /// Loads a record that other stored data refers to.
    pub fn load_applied(id: RecordId, database: &mut Database) -> StorageResult<Self> {
        let record = Self::load(Table::Record, id, database)?;
        record.ok_or_else(|| describe_missing_record(id.position.seq))
    }

    /// Lists the applied records of `author` with the number `seq`, on every branch.
    pub fn list_applied(
        author: DeviceId,
        seq: u64,
        database: &mut Database,
    ) -> StorageResult<Vec<Self>> {
        let prefix = Key::new(Table::Record)
            .with_device(author)
            .with_integer(seq);
        let rows = database.scan_prefix(prefix, u32::MAX as usize)?;
        let mut stubs = load_page(author, seq, database)?;
        stubs.retain(|stub| stub.id.position.seq == seq);
        Ok(rows.into_iter().map(|(_, row)| row).chain(stubs).collect())
    }

    pub fn save(&self, table: Table, database: &mut Database) -> StorageResult {
        match table {
            Table::Record if self.is_erased() => pack_records(std::slice::from_ref(self), database),
            _ => database.put(self.get_key(table), self),
        }
    }

    pub fn get_hash_prefix(&self) -> HashPrefix {
        std::array::from_fn(|index| self.payload_hash[index])
    }

    pub fn has_payload(&self) -> bool {
        self.payload_salt.is_some()
    }

    /// Returns an epoch before which no mailbox has a copy of this record.
    pub fn get_first_upload_epoch(&self) -> u64 {
        self.get_local_epoch().unwrap_or(0)
    }

    /// Returns the deletion that has erased its blob.
    pub fn get_deletion_id(&self) -> Option<RecordId> {
        match self.origin {
            Origin::Erased { deletion_id, .. } => Some(deletion_id),
            _ => None,
        }
    }

    pub fn is_erased(&self) -> bool {
        self.get_deletion_id().is_some()
    }

    /// Forgets its salt and its key. The custody secrets stay, for the release of its copies.
    pub fn mark_erased(&mut self, deletion_id: RecordId) {
        self.payload_salt = None;
        self.origin = Origin::Erased {
            deletion_id,
            local_epoch: self.get_local_epoch(),
        };
    }

    /// Returns whether the roster has its author's key, and that has signed it.
    pub fn is_signed(&self, roster: &Roster) -> bool {
        (roster.get_public_identity(self.id.author)).is_some_and(|author| {
            self.header
                .verify(&self.payload_hash, &author.verifying_key)
        })
    }

    /// Returns whether whatever authenticates this record authenticates `parent` too. The hash of an erased
    /// record cannot be computed, so only its deletion vouches for it.
    pub fn authenticates(&self, parent: &Self) -> bool {
        self.is_child_of(parent) && (!self.is_erased() || parent.is_erased())
    }

    fn get_local_epoch(&self) -> Option<u64> {
        match self.origin {
            Origin::Local { epoch, .. } => Some(epoch),
            Origin::Erased { local_epoch, .. } => local_epoch,
            Origin::Author | Origin::Holder => None,
        }
    }

    /// Fails unless the stored blob is the one that the record's hash covers.
    pub fn load_payload(&self, database: &mut Database) -> StorageResult<Bytes> {
        let payload = database.get_required_bytes(self.get_key(Table::Payload))?;
        let hash = compute_payload_hash(&self.payload_salt.unwrap_or_default(), &payload);
        if self.header.compute_id(&hash) != self.id {
            return Err(StorageError::Corrupt(format!(
                "the blob with sender={} and seq={} does not match its hash",
                self.id.author, self.id.position.seq
            )));
        }
        Ok(payload)
    }

    pub fn is_local(&self) -> bool {
        self.get_local_epoch().is_some()
    }

    /// Deletes the blob of this applied record, with its salt, its secrets and its key. The caller packs it.
    pub(super) fn delete_payload(&mut self, database: &mut Database) -> StorageResult {
        (self.payload_salt, self.share, self.secret) = (None, None, None);
        self.take_key();
        database.delete(self.get_key(Table::Payload))
    }

    /// Removes the idempotency key.
    pub fn take_key(&mut self) -> Option<String> {
        match &mut self.origin {
            Origin::Local { key, .. } => key.take(),
            _ => None,
        }
    }

    pub fn is_child_of(&self, parent: &Self) -> bool {
        self.id.author == parent.id.author && self.header.parent == parent.id.position
    }

    pub fn get_key(&self, table: Table) -> Key {
        Key::new(table).with_record(self.id)
    }
}

impl BranchReader {
    pub fn read_next(
        &mut self,
        stream: &Stream,
        database: &mut Database,
    ) -> StorageResult<Option<StoredRecord>> {
        let index = self.branch_index;
        let is_on_path = |record: &StoredRecord| {
            record.branch_index == stream.find_owner(index, record.id.position.seq)
        };
        while self.next_row.is_none()
            && let Some((_, row)) = self.rows.read_next(database)?
        {
            self.next_row = Some(row).filter(is_on_path);
        }
        let last_packed_seq = match &self.next_row {
            Some(row) => row.id.position.seq - 1,
            None => self.through_seq.min(stream.branches[index].head.seq),
        };
        // A row supersedes the stub of its record.
        while (self
            .stubs
            .pop_front_if(|stub| stub.id.position.seq <= self.after_seq))
        .is_some()
        {}
        while self.stubs.is_empty() && self.after_seq.max(self.loaded_seq) < last_packed_seq {
            let seqs = [self.after_seq.max(self.loaded_seq) + 1, last_packed_seq];
            let (mut stubs, loaded_seq) = load_first_page(stream.author, seqs, database)?;
            stubs.retain(|stub| stub.id.position.seq > self.after_seq && is_on_path(stub));
            stubs.sort_by_key(|stub| stub.id.position.seq);
            (self.stubs, self.loaded_seq) = (stubs.into(), loaded_seq);
        }
        let stub = (self.stubs).pop_front_if(|stub| stub.id.position.seq <= last_packed_seq);
        let record = stub.or_else(|| self.next_row.take());
        self.after_seq = (record.as_ref()).map_or(self.after_seq, |record| record.id.position.seq);
        Ok(record)
    }
}

impl Stream {
    /// Loads the record `position`, applied or not, unless it is pruned. An erased record counts with its deletion.
    pub fn load_held(
        &self,
        position: Position,
        database: &mut Database,
    ) -> StorageResult<Option<StoredRecord>> {
        let id = self.get_id(position);
        let Some(record) = StoredRecord::load(Table::Record, id, database)? else {
            let orphan = StoredRecord::load(Table::Orphan, id, database)?;
            return Ok(orphan.filter(|orphan| orphan.has_payload() || orphan.is_erased()));
        };
        let is_held = match record.is_erased() || record.header.get_kind() == RecordKind::Deletion {
            true => position.seq > self.branches[record.branch_index].pruned_seq,
            false => record.has_payload(),
        };
        Ok(is_held.then_some(record))
    }

    /// Reads the records of branch `branch_index` with `after_seq < seq <= through_seq`.
    pub fn read_branch(
        &self,
        branch_index: usize,
        after_seq: u64,
        through_seq: u64,
    ) -> BranchReader {
        BranchReader {
            branch_index,
            after_seq,
            through_seq,
            rows: scan_records(Table::Record, self.author, after_seq, through_seq),
            next_row: None,
            stubs: VecDeque::new(),
            loaded_seq: 0,
        }
    }

    /// Returns the branch that `position` is on, if that record is applied or ends a loss.
    pub fn find_branch(
        &self,
        position: Position,
        database: &mut Database,
    ) -> StorageResult<Option<usize>> {
        let mut branches = self.branches.iter();
        let index = branches
            .clone()
            .rposition(|branch| branch.head == position)
            .or_else(|| {
                branches.position(|branch| branch.parent_index.is_none() && branch.base == position)
            });
        if index.is_some() || position.seq >= self.get_highest_seq() {
            return Ok(index);
        }
        let record = StoredRecord::load(Table::Record, self.get_id(position), database)?;
        Ok(record.map(|record| record.branch_index))
    }

    /// Returns whether the record `position` is stored, applied or not.
    pub fn has_record(&self, position: Position, database: &mut Database) -> StorageResult<bool> {
        let id = self.get_id(position);
        Ok(position.seq <= self.get_highest_seq()
            && StoredRecord::load(Table::Record, id, database)?.is_some()
            || self.has_orphan(position, database)?)
    }

    pub fn has_orphan(&self, position: Position, database: &mut Database) -> StorageResult<bool> {
        Ok(position.seq <= self.highest_orphan_seq
            && StoredRecord::load(Table::Orphan, self.get_id(position), database)?.is_some())
    }

    /// Reads the record `seq` on the path of branch `index`, which must have it.
    pub fn read_record(
        &self,
        index: usize,
        seq: u64,
        database: &mut Database,
    ) -> StorageResult<StoredRecord> {
        let record = self
            .read_branch(index, seq - 1, seq)
            .read_next(self, database)?;
        record.ok_or_else(|| describe_missing_record(seq))
    }

    /// Like [`Self::read_record`], for its ID only.
    pub fn read_id(
        &self,
        index: usize,
        seq: u64,
        database: &mut Database,
    ) -> StorageResult<RecordId> {
        let head = self.branches[index].head;
        if head.seq == seq {
            return Ok(self.get_id(head));
        }
        Ok(self.read_record(index, seq, database)?.id)
    }

    /// Scans the orphans with a sequence number above `after_seq`, in order.
    pub fn scan_orphans(&self, after_seq: u64) -> PagedScan<StoredRecord> {
        scan_records(
            Table::Orphan,
            self.author,
            after_seq,
            self.highest_orphan_seq,
        )
    }

    pub fn get_id(&self, position: Position) -> RecordId {
        let author = self.author;
        RecordId { author, position }
    }
}

fn describe_missing_record(seq: u64) -> StorageError {
    StorageError::Corrupt(format!("missing record with seq={seq}"))
}

/// Omits the packed records.
pub(super) fn scan_records(
    table: Table,
    author: DeviceId,
    after_seq: u64,
    through_seq: u64,
) -> PagedScan<StoredRecord> {
    let prefix = Key::new(table).with_device(author);
    let seqs = [after_seq, through_seq.max(after_seq)];
    let [start, end] = seqs.map(|seq| prefix.with_integer(seq.saturating_add(1)));
    PagedScan::new(start, end)
}
