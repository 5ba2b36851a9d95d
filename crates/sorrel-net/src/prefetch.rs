//! Overlapping the cache misses of a round's connections, few of which are in the CPU's cache.

use prefetch_index::prefetch_index;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading every cache line of `value`.
#[inline]
pub fn prefetch_lines<T>(value: &T) {
    // The index is an offset from `origin`, and may be out of its bounds.
    let origin: &[u8] = &[];
    let start = (std::ptr::from_ref(value).addr()).wrapping_sub(origin.as_ptr().addr());
    for offset in (0..size_of::<T>() + CACHE_LINE_BYTES - 1).step_by(CACHE_LINE_BYTES) {
        prefetch_index(origin, start.wrapping_add(offset));
    }
}
