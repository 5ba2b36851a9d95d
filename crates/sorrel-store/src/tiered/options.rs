//! Tunable limits of the tiered store.

use std::time::Duration;

/// With less, one checkpoint would follow another.
const MIN_MEMORY_BYTES: u64 = 16 << 20;

/// Resource limits and intervals. All may change between restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreOptions {
    /// Size of the memory tier. A checkpoint starts at half of it; at the limit, appends fail with
    /// [`crate::StoreError::Busy`]. Removals may use an eighth more.
    pub memory_tier_bytes: usize,
    /// Memory for Bloom filters, at 2 bytes per cold cell or tombstone. Beyond it some large runs
    /// have none, and an append reads their index instead.
    pub filter_bytes: usize,
    /// Memory for the runs' mailbox directories, on top of 80 bytes per stored mailbox. Beyond it
    /// shards merge more often.
    pub directory_bytes: usize,
    /// Log size at which a checkpoint starts. Appends fail with [`crate::StoreError::Busy`] at twice
    /// this size, which bounds the replay after a crash.
    pub log_bytes: u64,
    /// Time between checkpoints, and so about the age of the oldest record in the log.
    pub checkpoint_interval: Duration,
    /// Time between the level-1 merges of one shard, and the unit of the merge schedule. It should be
    /// the same on all nodes.
    pub merge_interval: Duration,
    /// Input bytes of one step of a merge, and so about the size of the largest run.
    pub slice_bytes: u64,
    /// Least time between the starts of two group commits. An idle log commits at once. It is zero
    /// by default, because a caller that requests one sync per batch sets the rate itself.
    pub commit_interval: Duration,
    /// No replica can replace lost data, so a repair that would lose any fails with
    /// [`crate::StoreError::Corrupt`] and deletes nothing.
    pub is_only_replica: bool,
    /// Most disk space that is allocated in advance, so that removals and deliveries continue after
    /// another program has filled the disk. It is zero by default, and at most 1/64 of the volume.
    pub reserve_file_bytes: u64,
}

impl StoreOptions {
    /// Returns the defaults, with `memory_bytes` divided between the memory tier, the filters and
    /// the directories.
    pub fn from_memory_bytes(memory_bytes: u64) -> Self {
        let half_bytes =
            usize::try_from(memory_bytes.max(MIN_MEMORY_BYTES) / 2).unwrap_or(usize::MAX);
        Self {
            memory_tier_bytes: half_bytes,
            filter_bytes: half_bytes / 4 * 3,
            directory_bytes: half_bytes / 4,
            ..Self::default()
        }
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            memory_tier_bytes: 256 << 20,
            filter_bytes: 192 << 20,
            directory_bytes: 64 << 20,
            log_bytes: 512 << 20,
            checkpoint_interval: Duration::from_secs(10),
            merge_interval: Duration::from_secs(180),
            slice_bytes: 1 << 30,
            commit_interval: Duration::ZERO,
            is_only_replica: false,
            reserve_file_bytes: 0,
        }
    }
}
