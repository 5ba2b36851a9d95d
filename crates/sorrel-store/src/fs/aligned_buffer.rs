//! Buffers for direct I/O.
//!
//! A merge needs one per input. Allocating and zeroing them would cost about as much as its
//! encryption, so each thread keeps those that it has dropped.

use std::cell::RefCell;

use super::BLOCK_BYTES;

/// Total size of the buffers that one thread keeps.
const MAX_POOL_BYTES: usize = 10 << 20;

thread_local! {
    static POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A reusable buffer for [`super::Access::Direct`] files.
#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` aligned bytes. Their contents are unspecified if the buffer has to grow.
    #[inline]
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_BYTES {
            *self = Self::allocate(length.next_power_of_two().max(BLOCK_BYTES) + BLOCK_BYTES);
        }
        let start = self.0.as_ptr().align_offset(BLOCK_BYTES);
        &mut self.0[start..start + length]
    }

    fn allocate(byte_count: usize) -> Self {
        let pooled_bytes = POOL.with_borrow_mut(|pool| {
            let index = pool.iter().rposition(|bytes| bytes.len() == byte_count)?;
            Some(pool.remove(index))
        });
        Self(pooled_bytes.unwrap_or_else(|| vec![0; byte_count]))
    }
}

impl Drop for AlignedBuffer {
    fn drop(&mut self) {
        if (1..MAX_POOL_BYTES).contains(&self.0.len()) {
            let keep_bytes = |pool: &RefCell<Vec<Vec<u8>>>| {
                let mut pool = pool.borrow_mut();
                pool.push(std::mem::take(&mut self.0));
                while pool.iter().map(Vec::len).sum::<usize>() > MAX_POOL_BYTES {
                    pool.remove(0);
                }
            };
            // It fails only while the thread ends.
            POOL.try_with(keep_bytes).ok();
        }
    }
}
