//! What the store and its background tasks share.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use super::StorageKey;
use super::key_hasher::KeyHasher;
use super::pacing::Pace;
use super::reserve_file::ReserveFile;
use super::run::FaultCounter;
use super::run::filter::FilterBudget;
use crate::StoreConfig;
use crate::executor::lock_mutex;
use crate::fs::FileSystem;

pub(super) struct Context {
    pub file_system: Arc<dyn FileSystem>,
    /// Frees space for the writes to `file_system`.
    pub reserve_file: Arc<ReserveFile>,
    pub config: StoreConfig,
    pub storage_key: StorageKey,
    pub hasher: KeyHasher,
    pub filter_budget: FilterBudget,
    pub fault_counter: FaultCounter,
    /// Bytes in all run files, including incomplete and obsolete ones.
    pub run_file_bytes: AtomicU64,
    /// Set when the store is dropped, to abort a long flush or merge.
    pub is_closing: AtomicBool,
    pub flush_pace: Arc<Pace>,
    pub merge_pace: Arc<Pace>,
    /// Held during a flush.
    pub flush_lock: Mutex<()>,
}

impl Context {
    pub fn check_open(&self) -> io::Result<()> {
        match self.is_closing.load(Ordering::Relaxed) {
            true => Err(io::Error::other("store is closing")),
            false => Ok(()),
        }
    }

    /// Blocks during a flush, which needs the disk more: a late flush refuses appends within seconds.
    /// Merges and scans call it before each read. It does not block while only the merges are behind.
    pub fn yield_to_flush(&self) -> io::Result<()> {
        if self.merge_pace.has_limit() || !self.flush_pace.has_limit() {
            drop(lock_mutex(&self.flush_lock));
        }
        self.check_open()
    }
}
