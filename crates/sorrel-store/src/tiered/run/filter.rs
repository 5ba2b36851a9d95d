//! Bloom filters that spare an append from reading a run. Those of cells exist only in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};

/// With 16 bytes per block this gives about 0.2% false positives.
const ENTRIES_PER_BLOCK: usize = 8;

/// One filter may take this fraction of the free budget. The largest runs are therefore the first
/// to have none, and the many small, short-lived ones always fit.
const BUDGET_DIVISOR: usize = 8;

const BATCH_HASH_COUNT: usize = 2048;

/// The free memory that all filters of a store share.
#[derive(Clone)]
pub(in crate::tiered) struct FilterBudget(Arc<AtomicUsize>);

/// A blocked Bloom filter over keyed cell hashes. A lookup touches one cache line.
pub(in crate::tiered) struct Filter {
    pub blocks: FilterBlocks,
    _reservation: Reservation,
}

/// A filter that is being filled.
pub(in crate::tiered) struct FilterBuilder {
    blocks: Vec<u128>,
    /// Inserted [`BATCH_HASH_COUNT`] at a time, so that their cache misses overlap.
    pending_hashes: Vec<u64>,
    reservation: Reservation,
}

/// The bits of a [`Filter`]. Clones share them.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<[u8; 16]>", into = "Vec<[u8; 16]>")]
pub(in crate::tiered) struct FilterBlocks(Arc<[u128]>);

/// The part of a lookup that is the same for all filters.
#[derive(Clone, Copy)]
pub(in crate::tiered) struct FilterProbe {
    hash: u64,
    mask: u128,
}

/// Returns its bytes to the budget when dropped.
struct Reservation {
    byte_count: usize,
    budget: FilterBudget,
}

impl FilterBudget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(byte_count)))
    }

    pub fn has_room_for(&self, entry_count: u32) -> bool {
        count_bytes(entry_count) <= self.0.load(Ordering::Relaxed) / BUDGET_DIVISOR
    }

    pub fn allocate_filter(&self, entry_count: u32) -> Option<FilterBuilder> {
        // Two queues may pass this check together; each takes an eighth, so both fit.
        self.has_room_for(entry_count).then(|| {
            let byte_count = count_bytes(entry_count);
            self.0.fetch_sub(byte_count, Ordering::Relaxed);
            FilterBuilder {
                blocks: vec![0; byte_count / size_of::<u128>()],
                pending_hashes: Vec::new(),
                reservation: Reservation {
                    byte_count,
                    budget: self.clone(),
                },
            }
        })
    }
}

impl FilterBuilder {
    #[inline]
    pub fn insert_hash(&mut self, hash: u64) {
        self.pending_hashes.push(hash);
        if self.pending_hashes.len() == BATCH_HASH_COUNT {
            self.insert_pending_hashes();
        }
    }

    pub fn finish_filter(mut self) -> Filter {
        self.insert_pending_hashes();
        Filter {
            blocks: FilterBlocks(self.blocks.into()),
            _reservation: self.reservation,
        }
    }

    fn insert_pending_hashes(&mut self) {
        for hash in self.pending_hashes.drain(..) {
            insert_hash(&mut self.blocks, hash);
        }
    }
}

impl From<Vec<[u8; 16]>> for FilterBlocks {
    fn from(blocks: Vec<[u8; 16]>) -> Self {
        Self(blocks.into_iter().map(u128::from_le_bytes).collect())
    }
}

impl From<FilterBlocks> for Vec<[u8; 16]> {
    fn from(blocks: FilterBlocks) -> Self {
        blocks.0.iter().map(|block| block.to_le_bytes()).collect()
    }
}

impl FilterBlocks {
    /// Builds a filter outside the budget.
    pub fn from_hashes(hashes: &[u64]) -> Self {
        let mut blocks = vec![0; hashes.len().div_ceil(ENTRIES_PER_BLOCK)];
        hashes
            .iter()
            .for_each(|hash| insert_hash(&mut blocks, *hash));
        Self(blocks.into())
    }

    #[inline]
    pub fn prefetch_block(&self, hash: u64) {
        prefetch_index(&self.0, get_block_index(&self.0, hash));
    }

    #[inline]
    pub fn may_contain(&self, probe: FilterProbe) -> bool {
        self.0[get_block_index(&self.0, probe.hash)] & probe.mask == probe.mask
    }
}

impl FilterProbe {
    /// Selects four bits in each half of a block from the low 48 bits of `hash`.
    #[inline]
    pub fn from_hash(hash: u64) -> Self {
        let select_bits =
            |bits: u64| (0..4).fold(0_u64, |mask, index| mask | 1 << (bits >> (6 * index) & 63));
        let mask = u128::from(select_bits(hash)) << u64::BITS | u128::from(select_bits(hash >> 24));
        Self { hash, mask }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.0.fetch_add(self.byte_count, Ordering::Relaxed);
    }
}

fn insert_hash(blocks: &mut [u128], hash: u64) {
    blocks[get_block_index(blocks, hash)] |= FilterProbe::from_hash(hash).mask;
}

#[inline]
fn get_block_index(blocks: &[u128], hash: u64) -> usize {
    ((u128::from(hash) * blocks.len() as u128) >> u64::BITS) as usize
}

fn count_bytes(entry_count: u32) -> usize {
    (entry_count as usize / ENTRIES_PER_BLOCK + 1) * size_of::<u128>()
}
