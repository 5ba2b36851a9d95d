//! Stored records, and the queries on a stream that read them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::keys::Alias;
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

/// A record without its blob, which is stored apart.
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

#[derive(PartialEq, Eq, Serialize, Deserialize)]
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
    scan: PagedScan<StoredRecord>,
    branch_index: usize,
}

impl StoredRecord {
    pub fn new(
        header: RecordHeader,
        payload_hash: PayloadHash,
        payload_salt: PayloadSalt,
        origin: Origin,
    ) -> Self {
        Self {
            id: header.compute_id(&payload_hash),
            header,
            payload_hash,
            payload_salt: Some(payload_salt),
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
        database.get(Key::new(table).with_record(id))
    }

    pub fn save(&self, table: Table, database: &mut Database) -> StorageResult {
        database.put(self.get_key(table), self)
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

    /// Deletes the blob of this applied record, with its salt, its secrets and its key.
    pub fn delete_payload(mut self, database: &mut Database) -> StorageResult {
        (self.payload_salt, self.share, self.secret) = (None, None, None);
        self.take_key();
        database.delete(self.get_key(Table::Payload))?;
        self.save(Table::Record, database)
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
        while let Some((_, record)) = self.scan.read_next(database)? {
            if record.branch_index == stream.find_owner(self.branch_index, record.id.position.seq) {
                return Ok(Some(record));
            }
        }
        Ok(None)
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
            scan: scan_records(Table::Record, self.author, after_seq, through_seq),
            branch_index,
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
        record.ok_or_else(|| StorageError::Corrupt(format!("missing record with seq={seq}")))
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
