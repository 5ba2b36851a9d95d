//! A set of cell IDs that needs no allocation while it is small.

use std::collections::HashSet;

use arrayvec::ArrayVec;
use sorrel_wire::CellId;

/// Two blobs of 2 KiB. Most subscriptions never have more cells unacked.
const INLINE_COUNT: usize = 6;

#[derive(Default)]
pub struct CellSet {
    inline: ArrayVec<CellId, INLINE_COUNT>,
    /// Writers choose cell IDs, so it has the standard hasher.
    overflow: Option<Box<Overflow>>,
}

#[derive(Default)]
struct Overflow(HashSet<u128>);

impl CellSet {
    pub fn count_cells(&self) -> usize {
        self.inline.len() + self.overflow.as_ref().map_or(0, |set| set.0.len())
    }

    pub fn contains(&self, cell_id: &CellId) -> bool {
        self.inline.contains(cell_id)
            || (self.overflow.as_ref()).is_some_and(|set| set.0.contains(&convert_id(cell_id)))
    }

    /// Adds `cell_id`, which must be absent.
    pub fn insert(&mut self, cell_id: CellId) {
        debug_assert!(!self.contains(&cell_id));
        if self.inline.try_push(cell_id).is_err() {
            self.overflow
                .get_or_insert_default()
                .0
                .insert(convert_id(&cell_id));
        }
    }

    /// Returns whether `cell_id` was present.
    pub fn remove(&mut self, cell_id: &CellId) -> bool {
        if let Some(index) = self.inline.iter().position(|other| other == cell_id) {
            self.inline.swap_remove(index);
            return true;
        }
        let is_removed =
            (self.overflow.as_mut()).is_some_and(|set| set.0.remove(&convert_id(cell_id)));
        self.overflow.take_if(|set| set.0.is_empty());
        is_removed
    }
}

/// An array would be hashed after its length, in a second call.
fn convert_id(cell_id: &CellId) -> u128 {
    u128::from_ne_bytes(cell_id.0)
}
