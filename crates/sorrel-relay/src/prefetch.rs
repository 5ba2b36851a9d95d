//! Overlapping the cache misses of a batch.
//!
//! A request touches about ten cache lines of tables that are far larger than the CPU's caches. A
//! miss that depends on the previous one costs 200 ns or more, and one that overlaps with others
//! about 15 ns. So requests are handled in windows: a first pass only looks up what each will need,
//! in a loop that is short enough for the CPU to run many iterations at once. That saves 2.5% of the
//! CPU per send (`journal/decisions/layout.md`).

use std::collections::VecDeque;

use prefetch_index::prefetch_index;

/// Items per window. What more items load would not fit the first-level cache.
pub const WINDOW_SIZE: usize = 32;

/// Starts loading the first and the last cache line of `value`.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    let slice = std::slice::from_ref(value);
    prefetch_index(slice, 0);
    prefetch_index(slice, 1);
}

/// Like [`VecDeque::pop_front`]. An empty `queue` restarts at the start of its buffer, which is cached.
/// Otherwise it would cycle through all the memory that its largest burst has needed.
#[inline]
pub fn pop_or_rewind<T>(queue: &mut VecDeque<T>) -> Option<T> {
    if queue.is_empty() {
        queue.clear();
    }
    queue.pop_front()
}
