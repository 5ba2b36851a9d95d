//! The entry that a removed cell leaves behind.

use serde::{Deserialize, Serialize};

/// A tombstone, or after its generation expires, a record that the cell is absent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Marker {
    pub generation: u32,
    /// An older run may hold the cell, so the marker must stay, even if expired, until a merge
    /// includes the oldest run.
    pub is_shadowing: bool,
}

/// A shard's tombstone generations.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Generations {
    pub current: u32,
    /// Tombstones in the current and in the previous generation.
    pub tombstone_counts: [u64; 2],
}

impl Generations {
    /// A generation that has expired in every shard.
    pub const EXPIRED: u32 = 0;

    pub const INITIAL: Self = Self {
        current: Self::EXPIRED + 2,
        tombstone_counts: [0; 2],
    };

    pub fn has_expired(&self, generation: u32) -> bool {
        generation + 1 < self.current
    }

    pub fn rotate(&mut self) {
        self.current += 1;
        self.tombstone_counts = [0, self.tombstone_counts[0]];
    }
}
