//! Decides which merges the disk has space for.
//!
//! A merge frees its inputs only after a manifest, and an input in a shared file only after all other
//! runs of that file are merged too.

use std::collections::{BTreeMap, BTreeSet};

use super::cold::{ColdTier, count_disk_bytes};
use super::layer::Layer;
use super::reserve_file::ReserveFile;
use super::run::format::RunId;
use super::shard::Shard;
use super::space::MIN_UPDATE_SIXTEENTHS;

/// Merges wait for a manifest once their outputs exceed this fraction of the free space.
const UNCOMMITTED_DIVISOR: u64 = 4;

/// The copies of a shared file's runs must fit this many times, so that concurrent writes do not
/// stop the merges before the file is freed.
const COPY_SAFETY_FACTOR: u64 = 2;

/// On a contended disk, another program takes a part of what a merge writes. So its inputs must be
/// this many times its output, unless they are [`MIN_CONTENDED_INPUT_COUNT`] layers or free a shared file.
const MIN_CONTENDED_SIZE_RATIO: u64 = 2;
const MIN_CONTENDED_INPUT_COUNT: usize = 8;

/// Its output must also fit in what the reserve may lose, plus this many steps.
const CONTENDED_STEP_COUNT: u64 = 4;

pub(super) struct MergeBudget {
    /// Bytes that a slice may write.
    mergeable_bytes: u64,
    /// Free space that the reserve file does not need.
    unreserved_bytes: u64,
    pub max_uncommitted_bytes: u64,
    /// The shared files whose runs may be copied into the reserve, because all of them fit.
    reclaimable_files: BTreeSet<RunId>,
    is_contended: bool,
    slice_bytes: u64,
}

/// The space that one or more merges need.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct MergeCost {
    /// Stays allocated until a shared file is removed.
    retained_bytes: u64,
    /// The next manifest frees this much.
    transient_bytes: u64,
}

impl MergeBudget {
    /// `free_bytes` excludes the reserve file. `running_bytes` is what running slices may still write.
    pub fn new(
        free_bytes: u64,
        running_bytes: u64,
        reserve_file: &ReserveFile,
        slice_bytes: u64,
    ) -> Self {
        let usable_bytes =
            (free_bytes.saturating_add(reserve_file.get_length())).saturating_sub(running_bytes);
        let sixteenth_bytes = reserve_file.get_max_length() / 16;
        let min_bytes = MIN_UPDATE_SIXTEENTHS * sixteenth_bytes + reserve_file.get_manifest_bytes();
        let unreserved_bytes = usable_bytes.saturating_sub(reserve_file.get_max_length());
        let is_contended = reserve_file.is_contended();
        let contended_bytes = reserve_file.count_losable_bytes()
            + CONTENDED_STEP_COUNT * reserve_file.get_step_bytes();
        let max_bytes = if is_contended {
            contended_bytes
        } else {
            u64::MAX
        };
        Self {
            mergeable_bytes: usable_bytes.saturating_sub(min_bytes).min(max_bytes),
            unreserved_bytes,
            max_uncommitted_bytes: unreserved_bytes / UNCOMMITTED_DIVISOR + sixteenth_bytes,
            reclaimable_files: BTreeSet::new(),
            is_contended,
            slice_bytes,
        }
    }

    /// Selects the shared files whose copies fit together, cheapest first.
    pub fn select_reclaimable_files(&mut self, shards: &[Shard]) {
        let mut costs = BTreeMap::<RunId, MergeCost>::new();
        let mut blocked_files = BTreeSet::new();
        for shard in shards.iter().filter(|shard| !shard.is_deletion_pending()) {
            let cold = &shard.cold;
            for (index, layer) in cold.layers.iter().enumerate() {
                let Some(file_id) = layer.get_shared_file_id() else {
                    continue;
                };
                let inputs = (cold.iterate_merges())
                    .find(|(start, inputs)| (*start..=start + inputs.len()).contains(&index))
                    .map_or(&cold.layers[index..], |(_, inputs)| inputs);
                let cost = self.estimate_cost(cold, inputs);
                let total = costs.entry(file_id).or_default();
                total.retained_bytes += cost.retained_bytes;
                total.transient_bytes = total.transient_bytes.max(cost.transient_bytes);
                blocked_files.extend(cold.is_corrupt.then_some(file_id));
            }
        }
        costs.retain(|file_id, _| !blocked_files.contains(file_id));
        let sorted_costs: BTreeSet<_> = costs.into_iter().map(|(id, cost)| (cost, id)).collect();
        let mut total = MergeCost::default();
        for (cost, file_id) in sorted_costs {
            let sum = MergeCost {
                retained_bytes: total.retained_bytes + cost.retained_bytes,
                transient_bytes: total.transient_bytes.max(cost.transient_bytes),
            };
            if COPY_SAFETY_FACTOR * sum.retained_bytes + sum.transient_bytes <= self.mergeable_bytes
            {
                self.reclaimable_files.insert(file_id);
                total = sum;
            }
        }
    }

    pub fn has_reclaimable_file(&self) -> bool {
        !self.reclaimable_files.is_empty()
    }

    /// Returns about the most that one slice of a merge of `inputs` writes.
    pub fn estimate_output_bytes(&self, cold: &ColdTier, inputs: &[Layer]) -> u64 {
        (count_disk_bytes(inputs).min(cold.bound_live_bytes(inputs))).min(self.slice_bytes)
    }

    pub fn has_space_for_slice(&self, cold: &ColdTier, inputs: &[Layer]) -> bool {
        // The cost of a file includes the newer layers, so the oldest file decides.
        let oldest_file_id = inputs.iter().find_map(Layer::get_shared_file_id);
        let output_bytes = self.estimate_output_bytes(cold, inputs);
        let is_worth_losses = MIN_CONTENDED_SIZE_RATIO * output_bytes <= count_disk_bytes(inputs)
            || inputs.len() >= MIN_CONTENDED_INPUT_COUNT
            || oldest_file_id.is_some_and(|file_id| self.reclaimable_files.contains(&file_id));
        output_bytes <= self.mergeable_bytes
            && (!self.is_contended || is_worth_losses)
            && oldest_file_id.is_none_or(|file_id| {
                self.reclaimable_files.contains(&file_id)
                    || self.estimate_cost(cold, inputs).retained_bytes <= self.unreserved_bytes
            })
    }

    pub fn allocate_bytes(&mut self, byte_count: u64) {
        self.mergeable_bytes = self.mergeable_bytes.saturating_sub(byte_count);
        self.unreserved_bytes = self.unreserved_bytes.saturating_sub(byte_count);
    }

    /// Returns the index of the oldest layer to merge if the merge that `cold` needs does not fit.
    pub fn find_fallback_index(&self, cold: &ColdTier) -> usize {
        let mut file_ids = cold.layers.iter().map(Layer::get_shared_file_id);
        let is_reclaimable = |id: RunId| self.reclaimable_files.contains(&id);
        let reclaimable_index = (file_ids.clone()).position(|id| id.is_some_and(is_reclaimable));
        reclaimable_index.unwrap_or_else(|| file_ids.rposition(|id| id.is_some()).unwrap_or(0) + 1)
    }

    fn estimate_cost(&self, cold: &ColdTier, inputs: &[Layer]) -> MergeCost {
        let unshared_layers = (inputs.iter()).filter(|layer| layer.get_shared_file_id().is_none());
        let freed_bytes: u64 = unshared_layers.map(|layer| layer.totals.disk_bytes).sum();
        let output_bytes = self.estimate_output_bytes(cold, inputs);
        MergeCost {
            retained_bytes: output_bytes.saturating_sub(freed_bytes),
            transient_bytes: output_bytes.min(freed_bytes),
        }
    }
}
