//! Buffers for cell bodies, which the memtables reuse.

use std::collections::VecDeque;

use sorrel_wire::CELL_BYTES;

use super::memtable::{Body, prefetch_body};

/// A spare buffer is rarely in a cache, so it is prefetched this many cells before it is filled.
const PREFETCHED_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct BodyPool {
    /// The last was freed most recently.
    pub bodies: Vec<Body>,
    prefetched: VecDeque<Body>,
}

impl BodyPool {
    /// Returns a buffer with unspecified contents.
    #[inline]
    pub fn take_body(&mut self) -> Body {
        while self.prefetched.len() <= PREFETCHED_COUNT {
            let body = (self.bodies.pop()).unwrap_or_else(|| Box::new([0; CELL_BYTES]));
            prefetch_body(&body);
            self.prefetched.push_back(body);
        }
        self.prefetched.pop_front().expect("it was just filled")
    }
}
