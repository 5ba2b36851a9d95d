//! Disk space accounting. Freeing space takes a flush and a merge, which need space themselves, so
//! appends stop while that much is still free.

use std::io;
use std::sync::atomic::Ordering;

use foldhash::HashMap;

use super::context::Context;
use super::log::Log;
use super::policy::SpacePressure;
use super::reserve_file::WriteClass;
use super::run::format::{BODY_BYTES, ENTRY_BYTES};
use super::state::State;
use crate::SpaceClass;

/// The margin for removals and manifests is this fraction of the disk, up to the maximum.
const MARGIN_DIVISOR: u64 = 16;
const MAX_MARGIN_BYTES: u64 = 64 << 20;

/// The reserve file counts toward the margin up to this fraction, so that creating it on a full disk
/// takes nothing from repair and reserved writes.
const RESERVE_MARGIN_DIVISOR: u64 = 4;

/// Sixteenths of the reserve file's size that must be left for any update or merge. Below that are the
/// log's share, and space for the checkpoints that empty the log.
pub(super) const MIN_UPDATE_SIXTEENTHS: u64 = 5;

/// Sixteenths that must be left for an update even while a flush or a merge borrows space.
const MIN_LOG_SIXTEENTHS: u64 = 3;

/// Sixteenths that must be left for tombstones of absent cells, which free no space.
const MIN_TOMBSTONE_SIXTEENTHS: u64 = 11;

/// The same for the removal of live cells. It may use most of the share of merges and deliveries,
/// because a merge that does not fit will fit only after more removals.
const MIN_REMOVAL_SIXTEENTHS: u64 = 7;

/// Sixteenths of the reserve file's size that deliveries may use on a full disk, until cells are removed.
const MAX_DELIVERY_SIXTEENTHS: u64 = 4;

/// Space is short unless this many times the merged part of shared files is available. Otherwise
/// a few small runs could keep a large file until their scheduled merges.
const MERGED_SHARED_FACTOR: u64 = 4;

/// A cell is written to the log and then to a run.
const APPEND_BYTES: u64 = 2 * (BODY_BYTES + ENTRY_BYTES) as u64;

/// A measurement of the disk, less the appends since.
#[derive(Default)]
pub(super) struct DiskSpace {
    pub used_bytes: u64,
    pub log_bytes: u64,
    pub free_bytes: u64,
    /// `free_bytes` and the length of the reserve file.
    usable_bytes: u64,
    /// What flushes and merges in progress occupy twice, and free when they finish.
    borrowed_bytes: u64,
    /// What other programs have taken from the reserve.
    lost_bytes: u64,
    max_reserve_bytes: u64,
    /// The part of the reserve file that no run may use.
    min_reserve_bytes: u64,
    /// The part of `margin_bytes` that is in the reserve file.
    allocated_margin_bytes: u64,
    /// Cells that only [`SpaceClass::Delivery`] has admitted, less the cells removed since.
    delivery_bytes: u64,
    /// Size of the files that hold several runs, including their runs that are already merged.
    pub shared_file_bytes: u64,
    /// The part of `shared_file_bytes` that is already merged.
    merged_shared_bytes: u64,
    /// `shared_file_bytes` takes a pass over all layers, and changes only with a flush or a manifest.
    pub are_shared_files_stale: bool,
    /// Space to flush the memory tier and to merge the layers of any shard.
    working_bytes: u64,
    margin_bytes: u64,
}

/// What the store has yet to write or to free.
pub(super) struct PendingWork {
    /// The log file that the checkpoint in progress is about to trim.
    pub finished_log_index: Option<usize>,
    /// Merges are about to free a shared file.
    pub is_reclaiming: bool,
    /// The size of the memory tier, which bounds what a flush writes.
    pub memory_bytes: usize,
    /// What imports have accepted, and no layer holds yet.
    pub import_bytes: u64,
    pub slice_bytes: u64,
}

impl DiskSpace {
    pub fn create_unmeasured() -> Self {
        Self {
            are_shared_files_stale: true,
            ..Self::default()
        }
    }

    pub fn measure_disk(
        &self,
        context: &Context,
        state: &State,
        log: &Log,
        work: PendingWork,
    ) -> io::Result<Self> {
        let PendingWork {
            finished_log_index,
            is_reclaiming,
            memory_bytes,
            import_bytes,
            slice_bytes,
        } = work;
        let log_lengths = [log.files[0].get_length()?, log.files[1].get_length()?];
        let log_bytes = log_lengths[0] + log_lengths[1];
        let free_bytes = context.file_system.get_available_bytes()?;
        let (mut run_bytes, mut shared_run_bytes, mut merge_bytes) = (0, 0, 0);
        for shard in &state.shards {
            let totals = shard.cold.layers.get_totals();
            run_bytes += totals.disk_bytes;
            shared_run_bytes += totals.shared_run_bytes;
            let live_bytes = count_live_bytes(
                shard.totals.summary.cell_count,
                shard.generations.tombstone_counts,
            ) + shard.record_totals.byte_count;
            // Each input keeps one run that is merged in part, and two slices await a manifest.
            merge_bytes =
                merge_bytes.max(live_bytes.min(totals.largest_run_bytes + 2 * slice_bytes));
        }
        // A shared file is removed only after merges have copied all of its runs.
        let mut shared_file_bytes = self.shared_file_bytes;
        if self.are_shared_files_stale || self.is_low() {
            let layers = (state.shards.iter()).flat_map(|shard| shard.cold.layers.iter());
            let sizes: HashMap<_, _> = layers
                .filter_map(|layer| layer.totals.shared_file)
                .collect();
            shared_file_bytes = sizes.values().sum();
        }
        let used_bytes =
            log_bytes + run_bytes - shared_run_bytes + shared_file_bytes + import_bytes;
        let reserved_bytes = (memory_bytes + log.get_pending_bytes()) as u64
            + merge_bytes
            + shared_file_bytes
            + import_bytes;
        // A flush, merge or import in progress already occupies part of what is reserved for it.
        let transient_bytes = context
            .run_file_bytes
            .load(Ordering::Relaxed)
            .saturating_sub(run_bytes);
        let merged_shared_bytes = shared_file_bytes.saturating_sub(shared_run_bytes);
        let pinned_bytes = u64::from(!is_reclaiming) * merged_shared_bytes;
        let borrowed_bytes = transient_bytes.saturating_sub(pinned_bytes)
            + finished_log_index.map_or(0, |index| log_lengths[index]);
        let reserve_file = &context.reserve_file;
        let usable_bytes = free_bytes.saturating_add(reserve_file.get_length());
        let margin_bytes =
            (used_bytes.saturating_add(usable_bytes) / MARGIN_DIVISOR).min(MAX_MARGIN_BYTES);
        Ok(Self {
            used_bytes,
            log_bytes,
            free_bytes,
            usable_bytes,
            borrowed_bytes,
            lost_bytes: reserve_file.get_lost_bytes(),
            max_reserve_bytes: reserve_file.get_max_length(),
            min_reserve_bytes: reserve_file.get_min_length(WriteClass::Run),
            allocated_margin_bytes: (usable_bytes - free_bytes)
                .min(margin_bytes / RESERVE_MARGIN_DIVISOR),
            delivery_bytes: self.delivery_bytes,
            shared_file_bytes,
            merged_shared_bytes,
            are_shared_files_stale: false,
            working_bytes: reserved_bytes.saturating_sub(transient_bytes),
            margin_bytes,
        })
    }

    /// Returns the bytes that appends may still use.
    pub fn get_available_bytes(&self) -> u64 {
        self.count_bytes_above(self.margin_bytes)
    }

    /// `margin_bytes` is at least half of the margin.
    fn count_bytes_above(&self, margin_bytes: u64) -> u64 {
        (self.free_bytes)
            .saturating_sub(self.working_bytes + margin_bytes - self.allocated_margin_bytes)
    }

    fn count_reserve_bytes(&self, sixteenths: u64) -> u64 {
        self.max_reserve_bytes / 16 * sixteenths
    }

    /// Returns the bytes that a flush may write.
    pub fn get_flushable_bytes(&self) -> u64 {
        (self.usable_bytes).saturating_sub(self.min_reserve_bytes)
    }

    /// Returns the bytes that a delivery may write.
    fn get_deliverable_bytes(&self) -> u64 {
        (self.usable_bytes).saturating_sub(self.count_reserve_bytes(MIN_UPDATE_SIXTEENTHS))
    }

    /// Returns whether the reserve file admits an update. One that the log cannot commit would delay
    /// every later vote. `is_deferrable` means that no delivery depends on it, and `removed_count` is
    /// the number of live cells that it removes.
    ///
    /// Replicas merge at the same time, and a device repeats a refused ack only at its next sync. So
    /// what a merge has borrowed counts as free, and losses reduce the share of merges first.
    pub fn can_log_update(&self, is_deferrable: bool, removed_count: u64) -> bool {
        let sixteenths = match removed_count {
            0 => MIN_TOMBSTONE_SIXTEENTHS,
            _ => MIN_REMOVAL_SIXTEENTHS,
        };
        let min_update_bytes = self.count_reserve_bytes(MIN_UPDATE_SIXTEENTHS);
        let min_removal_bytes = (self.count_reserve_bytes(sixteenths))
            .saturating_sub(self.delivery_bytes + self.lost_bytes)
            .max(self.count_reserve_bytes(MIN_UPDATE_SIXTEENTHS + 1));
        let min_bytes = match is_deferrable {
            true => min_removal_bytes,
            false => min_update_bytes,
        };
        self.usable_bytes.saturating_add(self.borrowed_bytes) >= min_bytes
            && self.usable_bytes >= self.count_reserve_bytes(MIN_LOG_SIXTEENTHS)
    }

    pub fn record_removals(&mut self, removed_count: u64) {
        self.delivery_bytes = (self.delivery_bytes).saturating_sub(removed_count * APPEND_BYTES);
    }

    /// Returns whether the store should free space as soon as it can.
    pub fn is_low(&self) -> bool {
        self.get_available_bytes() < 2 * self.margin_bytes
    }

    pub fn get_pressure(&self) -> SpacePressure {
        if self.is_low() {
            SpacePressure::High
        } else if (self.used_bytes / 2).max(MERGED_SHARED_FACTOR * self.merged_shared_bytes)
            > self.get_available_bytes()
        {
            SpacePressure::Moderate
        } else {
            SpacePressure::None
        }
    }

    /// Accounts for an update that appends `append_count` cells, unless they do not fit. An update
    /// that removes as many may use half of the margin, because release depends on such updates.
    pub fn allocate_cells(
        &mut self,
        append_count: u64,
        removed_count: u64,
        class: SpaceClass,
    ) -> bool {
        let margin_bytes = match class {
            _ if append_count <= removed_count => self.margin_bytes / 2,
            SpaceClass::Normal => self.margin_bytes,
            SpaceClass::Repair => self.margin_bytes / 4 * 3,
            SpaceClass::Reserved | SpaceClass::Delivery => self.margin_bytes / 8 * 5,
        };
        let byte_count = append_count * APPEND_BYTES;
        if byte_count > self.count_bytes_above(margin_bytes) {
            let max_delivery_bytes = self.count_reserve_bytes(MAX_DELIVERY_SIXTEENTHS);
            if class != SpaceClass::Delivery
                || byte_count > self.get_deliverable_bytes()
                || self.delivery_bytes + byte_count > max_delivery_bytes
            {
                return false;
            }
            self.delivery_bytes += byte_count;
        }
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
        self.usable_bytes -= byte_count;
        true
    }
}

/// Returns the size of a run without garbage, not counting its directory.
pub(super) fn count_live_bytes(cell_count: u64, tombstone_counts: [u64; 2]) -> u64 {
    cell_count * BODY_BYTES as u64
        + (cell_count + tombstone_counts[0] + tombstone_counts[1]) * ENTRY_BYTES as u64
}
