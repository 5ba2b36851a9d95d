//! Carries out a release that a custody review has planned.

use std::collections::VecDeque;

use sorrel_wire::mailbox::MAX_BATCH_IDS;
use sorrel_wire::{MailboxId, ReleaseKey};

use super::Device;
use crate::database::{Key, PagedScan, Table};
use crate::history::BranchReader;
use crate::identity::DeviceId;
use crate::parcel::ParcelKeys;
use crate::storage::{Storage, StorageError};
use crate::stream::{BranchId, Marks};

/// Keys per chunk. The rest of a request is left for the statuses that it replaces.
const CHUNK_KEYS: usize = MAX_BATCH_IDS - 256;

/// Copies to release from one mailbox. Another holder has acknowledged all their records.
#[derive(Default)]
pub(super) struct ReleasePlan {
    pub ranges: VecDeque<CellRange>,
    pub includes_redeposit: bool,
    /// The status that tells the owner what it lacks has gone with an earlier chunk.
    pub has_status: bool,
}

/// A cursor over the cells of the original copies of consecutive records.
pub(super) struct CellRange {
    branch_id: BranchId,
    /// All cells through this record are behind the cursor.
    finished_seq: u64,
    /// So are this many of the next record.
    cell_index: usize,
    through_seq: u64,
}

/// What one confirmed chunk of a plan has released.
#[derive(Default)]
pub(super) struct ReleaseChunk {
    finished_seqs: Vec<(BranchId, u64)>,
    redeposit_keys: Vec<Key>,
    has_finished_redeposit: bool,
    key_count: usize,
    pub is_last: bool,
}

impl CellRange {
    pub fn new(branch_id: BranchId, after_seq: u64, through_seq: u64) -> Self {
        Self {
            branch_id,
            finished_seq: after_seq,
            cell_index: 0,
            through_seq,
        }
    }

    /// Returns the last record of which the cursor has passed a cell.
    pub fn get_started_seq(&self) -> u64 {
        self.finished_seq + u64::from(self.cell_index > 0)
    }
}

impl<S: Storage> Device<S> {
    /// Advances `range` until `keys` has `limit` keys. Records whose secret is unknown are skipped:
    /// their cells stay until the owner reads them.
    pub(super) fn collect_release_keys(
        &mut self,
        range: &mut CellRange,
        mailbox_id: &MailboxId,
        limit: usize,
        keys: &mut Vec<ReleaseKey>,
    ) -> Result<(), StorageError> {
        let BranchId { author, index } = range.branch_id;
        let mut reader = BranchReader::new(author, index, range.finished_seq, range.through_seq);
        while keys.len() < limit
            && let Some(record) =
                reader.read_next(&self.state.streams[&author], &mut self.database)?
        {
            if let Some(parcel) = self.derive_original_keys(record) {
                let end_index = parcel.cell_count.min(range.cell_index + limit - keys.len());
                keys.extend(
                    (range.cell_index..end_index)
                        .map(|index| parcel.derive_release_key(index, mailbox_id)),
                );
                if end_index < parcel.cell_count {
                    range.cell_index = end_index;
                    break;
                }
            }
            (range.finished_seq, range.cell_index) = (range.finished_seq + 1, 0);
        }
        Ok(())
    }

    pub(super) fn take_release_chunk(
        &mut self,
        peer_id: DeviceId,
        plan: &mut ReleasePlan,
        mailbox_id: &MailboxId,
    ) -> Result<(Vec<ReleaseKey>, ReleaseChunk), StorageError> {
        let (mut keys, mut chunk) = (Vec::new(), ReleaseChunk::default());
        let mut redeposits =
            PagedScan::<ParcelKeys>::with_prefix(Key::new(Table::Redeposit).with_device(peer_id));
        while plan.includes_redeposit && keys.len() < CHUNK_KEYS {
            if let Some((key, parcel)) = redeposits.read_next(&mut self.database)? {
                keys.extend(parcel.iterate_release_keys(mailbox_id));
                chunk.redeposit_keys.push(key);
            } else {
                (plan.includes_redeposit, chunk.has_finished_redeposit) = (false, true);
            }
        }
        while keys.len() < CHUNK_KEYS
            && let Some(range) = plan.ranges.front_mut()
        {
            self.collect_release_keys(range, mailbox_id, CHUNK_KEYS, &mut keys)?;
            chunk
                .finished_seqs
                .push((range.branch_id, range.finished_seq));
            if keys.len() < CHUNK_KEYS || range.finished_seq >= range.through_seq {
                plan.ranges.pop_front();
            }
        }
        chunk.key_count = keys.len();
        chunk.is_last = plan.ranges.is_empty() && !plan.includes_redeposit;
        Ok((keys, chunk))
    }

    /// Records a confirmed chunk. After a crash before this commits, the release is repeated.
    pub(super) fn record_release(
        &mut self,
        peer_id: DeviceId,
        chunk: ReleaseChunk,
    ) -> Result<(), StorageError> {
        self.counters.cells_released += chunk.key_count as u64;
        for &(id, released) in &chunk.finished_seqs {
            self.raise_marks(
                id,
                peer_id,
                Marks {
                    released,
                    released_here: released,
                    ..Marks::default()
                },
            );
        }
        if !chunk.redeposit_keys.is_empty() || chunk.has_finished_redeposit {
            for key in chunk.redeposit_keys {
                self.database.delete(key)?;
            }
            for id in self.state.list_branch_ids() {
                self.state
                    .get_branch_mut(id)
                    .marks
                    .entry(peer_id)
                    .and_modify(|marks| marks.redeposited = 0);
            }
            self.state.get_peer_mut(peer_id).custody.has_redeposit &= !chunk.has_finished_redeposit;
        }
        if chunk.is_last {
            if chunk
                .finished_seqs
                .iter()
                .any(|&(id, _)| id == self.get_own_branch_id())
            {
                self.state.get_peer_mut(peer_id).custody.release_due = None;
            }
            self.schedule_urgent_review();
        }
        Ok(())
    }
}
