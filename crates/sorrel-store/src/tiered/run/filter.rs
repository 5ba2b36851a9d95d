//! Bloom filters that spare an append from reading a run's index. They exist only in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use prefetch_index::prefetch_index;

/// With 16 bytes per block this gives about 0.2% false positives.
const ENTRIES_PER_BLOCK: usize = 8;

/// One filter may take this fraction of the free budget. The largest runs are therefore the first
/// to have none, and the many small, short-lived ones always fit.
const BUDGET_DIVISOR: usize = 8;

/// The free memory that all filters of a store share.
#[derive(Clone)]
pub(in crate::tiered) struct FilterBudget(Arc<AtomicUsize>);

/// A blocked Bloom filter over keyed cell hashes. A lookup touches one cache line.
pub(in crate::tiered) struct Filter {
    blocks: Box<[u128]>,
    budget: FilterBudget,
}

impl FilterBudget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(byte_count)))
    }

    pub fn has_room_for(&self, entry_count: u32) -> bool {
        count_bytes(entry_count) <= self.0.load(Ordering::Relaxed) / BUDGET_DIVISOR
    }

    pub fn allocate_filter(&self, entry_count: u32) -> Option<Filter> {
        // Two lanes may pass this check together; each takes an eighth, so both fit.
        self.has_room_for(entry_count).then(|| {
            let byte_count = count_bytes(entry_count);
            self.0.fetch_sub(byte_count, Ordering::Relaxed);
            Filter {
                blocks: vec![0; byte_count / size_of::<u128>()].into(),
                budget: self.clone(),
            }
        })
    }
}

impl Filter {
    pub fn insert_hash(&mut self, hash: u64) {
        self.blocks[self.get_block_index(hash)] |= compute_mask(hash);
    }

    #[inline]
    pub fn prefetch_block(&self, hash: u64) {
        prefetch_index(&self.blocks, self.get_block_index(hash));
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let mask = compute_mask(hash);
        self.blocks[self.get_block_index(hash)] & mask == mask
    }

    fn get_block_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.blocks.len() as u128) >> u64::BITS) as usize
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        self.budget
            .0
            .fetch_add(size_of_val(&*self.blocks), Ordering::Relaxed);
    }
}

fn count_bytes(entry_count: u32) -> usize {
    (entry_count as usize / ENTRIES_PER_BLOCK + 1) * size_of::<u128>()
}

/// Selects four bits in each half of a block from the low 48 bits of `hash`.
#[inline]
fn compute_mask(hash: u64) -> u128 {
    let select_bits =
        |bits: u64| (0..4).fold(0_u64, |mask, index| mask | 1 << (bits >> (6 * index) & 63));
    u128::from(select_bits(hash)) << u64::BITS | u128::from(select_bits(hash >> 24))
}
