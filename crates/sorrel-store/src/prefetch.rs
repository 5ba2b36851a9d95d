//! Reads that do not wait for the disk.
//!
//! In [`ReadMode::CachedOnly`] an operation that needs bytes outside the operating system's page
//! cache fails with a [`Prefetch`]. A reader thread then loads those bytes into the page cache, and
//! the caller repeats the operation. The store keeps no state for it in between, so the repeated
//! operation sees every mutation and merge that happened meanwhile.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::fs::File;

/// Bytes per system call of a reader thread.
const READ_BYTES: u64 = 256 << 10;

/// What an operation does when it needs bytes that are not in the page cache.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ReadMode {
    /// It waits for the disk.
    #[default]
    Blocking,
    /// It changes nothing and fails with [`crate::StoreError::NotCached`].
    CachedOnly,
}

/// What an operation needs to read next.
#[derive(Default)]
pub struct Prefetch {
    ranges: Vec<(Arc<dyn File>, Range<u64>)>,
    /// Each makes reads that depend on the previous one's result, after `ranges` are loaded.
    searches: Vec<Box<dyn Fn() + Send + Sync>>,
}

/// Names a prefetch that [`crate::Store::start_prefetch`] has started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrefetchId(pub u64);

/// Selects the reader threads of a prefetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PrefetchClass {
    /// For an operation that someone waits for, such as the duplicate check of an append.
    Request,
    /// For a backlog. However many are queued, they take no thread from requests.
    Backlog,
}

impl Prefetch {
    pub(crate) fn add_range(&mut self, file: &Arc<dyn File>, range: Range<u64>) {
        self.ranges.push((file.clone(), range));
    }

    pub(crate) fn add_search(&mut self, run_search: impl Fn() + Send + Sync + 'static) {
        self.searches.push(Box::new(run_search));
    }

    /// Blocks until the ranges are in the page cache. A failed read is ignored here: the operation
    /// misses again, and reports the error once its caller falls back to [`ReadMode::Blocking`].
    pub(crate) fn load_ranges(&self) {
        // The ranges are in different files, so they can be in flight together.
        for (file, range) in &self.ranges {
            file.start_readahead(range.clone());
        }
        let mut buffer = Vec::new();
        for (file, range) in &self.ranges {
            for offset in range.clone().step_by(READ_BYTES as usize) {
                buffer.resize(READ_BYTES.min(range.end - offset) as usize, 0);
                file.read_exact_at(&mut buffer, offset).ok();
            }
        }
        self.searches.iter().for_each(|run_search| run_search());
    }
}

/// Omits the offsets, which are derived from a mailbox ID.
impl fmt::Debug for Prefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Prefetch(range_count={})", self.ranges.len())
    }
}
