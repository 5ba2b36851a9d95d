//! Stored records, and the queries on a stream that read them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::database::{Database, Key, PagedScan, Table};
use crate::identity::{DeviceId, Secret};
use crate::message::{MAX_MISSING_HEADS, MAX_REPAIR_RANGES, PayloadCopy, RecordRange};
use crate::record::{PayloadHash, PayloadSalt, Position, RecordHeader, RecordId};
use crate::shares::Share;
use crate::storage::{Storage, StorageError};
use crate::stream::Stream;

/// Records in a repair request beyond which more ranges would not fit its window anyway.
const MAX_REQUESTED_RECORDS: u64 = 32_768;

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
    /// It arrived as the author's original copy, not as a repair.
    pub is_original: bool,
    /// It is skipped history, or entered the inbox as an orphan that follows skipped history.
    pub is_delivered_or_skipped: bool,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The app sent it from this storage, with this idempotency key.
    Local(Option<String>),
    /// Its author's key was unknown when it arrived.
    Unverified,
    Verified,
    /// A verified orphan whose author was still a member after the drain that brought it.
    Accepted,
    /// Its author is removed, and it precedes a head that the removal keeps.
    Kept,
}

/// Reads the records on the path of one branch, in order.
pub(crate) struct BranchReader {
    scan: PagedScan<StoredRecord>,
    branch_index: usize,
}

impl StoredRecord {
    /// Returns an unverified record without a custody share.
    pub fn new(
        header: RecordHeader,
        payload_hash: PayloadHash,
        payload_salt: Option<PayloadSalt>,
    ) -> Self {
        Self {
            id: header.compute_id(&payload_hash),
            header,
            payload_hash,
            payload_salt,
            share: None,
            secret: None,
            origin: Origin::Unverified,
            branch_index: 0,
            is_original: false,
            is_delivered_or_skipped: false,
        }
    }

    pub fn has_payload(&self) -> bool {
        self.payload_salt.is_some()
    }

    /// Returns what a copy of this record says about its blob.
    pub fn get_payload_copy(&self) -> PayloadCopy {
        (self.payload_salt).map_or(
            PayloadCopy::Pruned(self.payload_hash),
            PayloadCopy::Attached,
        )
    }

    pub fn get_key(&self, table: Table) -> Key {
        Key::new(table).with_record(self.id)
    }
}

impl BranchReader {
    /// Reads the records with `after_seq < seq <= through_seq`.
    pub fn new(author: DeviceId, branch_index: usize, after_seq: u64, through_seq: u64) -> Self {
        let prefix = Key::new(Table::Record).with_device(author);
        let [start, end] =
            [after_seq, through_seq].map(|seq| prefix.with_integer(seq.saturating_add(1)));
        Self {
            scan: PagedScan::new(start, end),
            branch_index,
        }
    }

    pub fn read_next<S: Storage>(
        &mut self,
        stream: &Stream,
        database: &mut Database<S>,
    ) -> Result<Option<StoredRecord>, StorageError> {
        while let Some((_, record)) = self.scan.read_next(database)? {
            if record.branch_index == stream.find_owner(self.branch_index, record.id.position.seq) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}

impl Stream {
    /// Returns the branch that `position` is on, if that record is applied.
    pub fn find_branch<S: Storage>(
        &self,
        database: &mut Database<S>,
        position: Position,
    ) -> Result<Option<usize>, StorageError> {
        if position == Position::default() {
            return Ok(Some(0));
        }
        let head_index = self
            .branches
            .iter()
            .position(|branch| branch.head == position);
        if head_index.is_some() || position.seq >= self.get_highest_seq() {
            return Ok(head_index);
        }
        let record = self.get_record(database, Table::Record, position)?;
        Ok(record.map(|record| record.branch_index))
    }

    /// Reads the record `seq` on the path of branch `index`, which must reach it.
    pub fn read_record<S: Storage>(
        &self,
        database: &mut Database<S>,
        index: usize,
        seq: u64,
    ) -> Result<StoredRecord, StorageError> {
        let record =
            BranchReader::new(self.author, index, seq - 1, seq).read_next(self, database)?;
        record.ok_or_else(|| StorageError::Corrupt(format!("missing record with seq={seq}")))
    }

    pub fn get_orphan<S: Storage>(
        &self,
        database: &mut Database<S>,
        position: Position,
    ) -> Result<Option<StoredRecord>, StorageError> {
        if self.orphan_count == 0 || position.seq > self.highest_orphan_seq {
            return Ok(None);
        }
        self.get_record(database, Table::Orphan, position)
    }

    /// Scans the orphans with a sequence number above `after_seq`, in order.
    pub fn scan_orphans(&self, after_seq: u64) -> PagedScan<StoredRecord> {
        let prefix = Key::new(Table::Orphan).with_device(self.author);
        let start = prefix.with_integer(after_seq.saturating_add(1));
        PagedScan::new(start, prefix.get_prefix_end())
    }

    /// Returns whether `orphan` lacks nothing but its parent to be applied.
    pub fn is_valid_orphan(&self, orphan: &StoredRecord) -> bool {
        orphan.origin == Origin::Kept || orphan.origin == Origin::Accepted && self.cutoffs.is_none()
    }

    /// Lists positions of a member's stream that this device knows of and has not applied: the
    /// highest, which keeps most in a cutoff, and the lowest, which a member is most likely to have.
    pub fn list_unapplied_positions<S: Storage>(
        &self,
        database: &mut Database<S>,
    ) -> Result<Vec<Position>, StorageError> {
        if self.cutoffs.is_some() {
            return Ok(Vec::new());
        }
        let mut positions = self.list_missing_heads();
        if self.orphan_count > 0 {
            let mut read_orphan = |after_seq| -> Result<_, StorageError> {
                let entry = self.scan_orphans(after_seq).read_next(database)?;
                Ok(entry.filter(|(_, orphan)| self.is_valid_orphan(orphan)))
            };
            let (first, last) = (read_orphan(0)?, read_orphan(self.highest_orphan_seq - 1)?);
            positions.extend(first.map(|(_, orphan)| orphan.header.parent));
            positions.extend(last.map(|(_, orphan)| orphan.id.position));
        }
        positions.sort_unstable();
        positions.dedup();
        let highest = positions.pop();
        positions.truncate(MAX_MISSING_HEADS - 1);
        positions.extend(highest);
        Ok(positions)
    }

    /// Appends the lowest ranges of missing records to `ranges`.
    ///
    /// Below a fork it is unknown where the missing branch leaves the stored one, so such a range
    /// goes back by `fork_step` records.
    pub fn list_missing_ranges<S: Storage>(
        &self,
        database: &mut Database<S>,
        fork_step: u64,
        ranges: &mut VecDeque<RecordRange>,
    ) -> Result<(), StorageError> {
        let mut missing_heads = self.list_missing_heads();
        missing_heads.sort_unstable_by(|first, second| second.cmp(first));
        missing_heads.dedup();
        let highest_applied_seq = self.get_highest_seq();
        let mut covered_seq = highest_applied_seq;
        let mut requested_count = 0;
        let mut push_range = |last: Position, covered_seq: u64| {
            let is_below_fork = last.seq <= covered_seq;
            let after_seq = if is_below_fork {
                last.seq.saturating_sub(fork_step)
            } else {
                covered_seq
            };
            let has_room =
                ranges.len() < MAX_REPAIR_RANGES && requested_count < MAX_REQUESTED_RECORDS;
            if has_room && ranges.back().is_none_or(|range| range.last != last) {
                let author = self.author;
                ranges.push_back(RecordRange {
                    author,
                    after_seq,
                    last,
                });
                requested_count += last.seq - after_seq;
            }
            has_room
        };

        // Orphans of a removed author matter only below a head that its removal keeps.
        let highest_missing_seq = missing_heads.first().map_or(0, |head| head.seq);
        let is_relevant = |seq: u64| self.cutoffs.is_none() || seq <= highest_missing_seq;
        let mut orphans = self.scan_orphans(0);
        let mut previous = None;
        while let Some((_, orphan)) = orphans.read_next(database)?
            && is_relevant(orphan.id.position.seq)
        {
            let parent = orphan.header.parent;
            let has_parent = previous == Some(parent)
                || self.find_branch(database, parent)?.is_some()
                || self.get_orphan(database, parent)?.is_some();
            if !has_parent && !push_range(parent, covered_seq) {
                return Ok(());
            }
            previous = Some(orphan.id.position);
            covered_seq = covered_seq.max(orphan.id.position.seq);
        }

        // The range to the highest head usually brings the lower ones too. One that it does not
        // bring is on another branch, and is asked for once the stream has grown past it.
        let mut has_higher_range = false;
        for head in missing_heads {
            let is_covered = has_higher_range && head.seq > highest_applied_seq;
            if !is_covered && self.get_orphan(database, head)?.is_none() {
                push_range(head, covered_seq);
                has_higher_range = true;
            }
        }
        Ok(())
    }

    fn get_record<S: Storage>(
        &self,
        database: &mut Database<S>,
        table: Table,
        position: Position,
    ) -> Result<Option<StoredRecord>, StorageError> {
        let author = self.author;
        database.get(Key::new(table).with_record(RecordId { author, position }))
    }
}
