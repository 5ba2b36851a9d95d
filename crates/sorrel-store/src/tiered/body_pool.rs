//! Buffers for cell bodies, which the memtables reuse.
//!
//! The first write to new memory takes a page fault, which can last milliseconds for a huge page of a
//! virtual machine. So while the memory tier grows, another thread allocates the buffers.

use sorrel_wire::CELL_BYTES;

use super::TieredStore;
use super::background::Event;
use super::memtable::{Body, prefetch_body};
use crate::executor::TaskQueue;

/// The memory tier counts as growing once the owner's thread has allocated this many buffers.
const MIN_GROWTH_COUNT: usize = 1024;

/// A refill adds this fraction of the memory tier, and starts when the pool has less.
const REFILL_DIVISOR: usize = 64;

#[derive(Default)]
pub(super) struct BodyPool {
    /// The last was freed most recently, so it may still be in a cache.
    pub bodies: Vec<Body>,
    /// Buffers that [`Self::take_body`] has allocated since the last checkpoint.
    allocated_count: usize,
    is_refilling: bool,
}

impl BodyPool {
    /// Returns a buffer with unspecified contents.
    #[inline]
    pub fn take_body(&mut self) -> Body {
        let body = self.bodies.pop().unwrap_or_else(|| {
            self.allocated_count += 1;
            allocate_body()
        });
        self.bodies.last().inspect(|body| prefetch_body(body));
        body
    }

    /// Adds the buffers that a checkpoint has freed.
    pub fn add_flushed(&mut self, mut bodies: Vec<Body>) {
        bodies.append(&mut self.bodies);
        self.bodies = bodies;
        self.allocated_count = 0;
    }

    pub fn finish_refill(&mut self, mut bodies: Vec<Body>) {
        bodies.append(&mut self.bodies);
        self.bodies = bodies;
        self.is_refilling = false;
    }
}

impl TieredStore {
    pub(super) fn start_refill_job(&mut self) {
        let pool = &mut self.state.spare_bodies;
        let refill_count = self.options.memory_tier_bytes / REFILL_DIVISOR / CELL_BYTES;
        if pool.allocated_count >= MIN_GROWTH_COUNT
            && pool.bodies.len() < refill_count
            && !pool.is_refilling
        {
            pool.is_refilling = true;
            // The queues of flushes and merges are busy for seconds.
            self.spawn_job(TaskQueue::RequestRead, move |_| {
                let mut bodies: Vec<_> = (0..refill_count).map(|_| allocate_body()).collect();
                // Appends then fill them in address order.
                bodies.reverse();
                Event::BodiesAllocated(bodies)
            });
        }
    }
}

/// The contents are not zeros, which an allocator may provide without touching the pages.
fn allocate_body() -> Body {
    Box::new([1; CELL_BYTES])
}
