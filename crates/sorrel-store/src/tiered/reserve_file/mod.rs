//! Disk space that another program cannot take: an allocated file without contents, and removed files
//! that are still open.
//!
//! A write of the store that finds the disk full shrinks one of them and is repeated. No system call
//! moves blocks between files, so they are free for a moment, and a competing program can take them.
//! They therefore move in small steps, and a removed file stays allocated while the reserve needs it.

mod file_system;
mod quota;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock, Weak};

use self::file_system::ReservingFileSystem;
use self::quota::is_quota_exceeded;
use crate::executor::lock_mutex;
use crate::fs::{Access, BLOCK_BYTES, File, FileSystem, is_disk_full, sync_or_fail};

const FILE_NAME: &str = "reserve";

/// The file takes at most this fraction of its volume, which is a quarter of a store's margin there.
pub(super) const VOLUME_DIVISOR: u64 = 64;

/// This fraction of the file is for the log, because every vote waits for its commits.
const LOG_SHARE_DIVISOR: u64 = 4;

/// Released in addition when a write fails again, for the file system's metadata.
const RELEASE_OVERHEAD_BYTES: u64 = 16 << 10;

/// The size of the reserve moves between two files in this many steps.
const STEP_COUNT: u64 = 64;

/// The disk counts as contended once another program has taken this fraction of the reserve.
const CONTENTION_DIVISOR: u64 = 32;

/// Once it has taken this fraction, a merge ends at its next loss. The rest is for removals.
const MAX_MERGE_LOSS_DIVISOR: u64 = 4;

/// Bounds the file descriptors of removed files.
const MAX_RETAINED_COUNT: usize = 256;

pub(super) struct ReserveFile {
    file_system: Arc<dyn FileSystem>,
    max_bytes: u64,
    /// Locked while blocks move.
    files: Mutex<Files>,
    /// Held for reading during a write, and for writing while released blocks are free. So the store's
    /// own writes never count as losses.
    write_lock: RwLock<()>,
    /// For each run file, a reference count of its handles.
    leases: Mutex<BTreeMap<String, Weak<()>>>,
    file_bytes: AtomicU64,
    retained_bytes: AtomicU64,
    /// What other programs have taken, and removed files have not replaced.
    lost_bytes: AtomicU64,
    /// The space that replacing the manifest takes.
    manifest_bytes: AtomicU64,
    /// What the running flush has yet to write.
    flush_bytes: AtomicU64,
    is_at_quota: AtomicBool,
}

/// Determines how far a write may shrink the reserve. Each class may use more than the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteClass {
    /// A run of a flush. It releases nothing unless the rest of the flush fits, because another program
    /// can take the blocks of a failed one.
    Flush,
    /// It leaves space for a manifest, without which no run frees any.
    Run,
    Manifest,
    /// A manifest after which run files are removed. It may use half of the log's share, because the log
    /// may have taken the space that runs left for it.
    ReclaimingManifest,
    Log,
}

#[derive(Default)]
struct Files {
    /// `None` until [`ReserveFile::open_and_grow`] has succeeded.
    file: Option<Arc<dyn File>>,
    retained: Vec<RetainedFile>,
}

/// A removed file whose blocks belong to the reserve.
struct RetainedFile {
    file: Arc<dyn File>,
    allocated_bytes: u64,
    /// The file must keep its contents while other handles exist.
    lease: Weak<()>,
    /// Until then a power loss can restore its name.
    is_removal_durable: bool,
}

impl ReserveFile {
    pub fn new(file_system: Arc<dyn FileSystem>, max_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            file_system,
            max_bytes,
            files: Mutex::default(),
            write_lock: RwLock::default(),
            leases: Mutex::default(),
            file_bytes: AtomicU64::new(0),
            retained_bytes: AtomicU64::new(0),
            lost_bytes: AtomicU64::new(0),
            manifest_bytes: AtomicU64::new(0),
            flush_bytes: AtomicU64::new(0),
            is_at_quota: AtomicBool::new(false),
        })
    }

    /// Returns the file system through which the store must write.
    pub fn wrap_file_system(self: &Arc<Self>, class: WriteClass) -> Arc<dyn FileSystem> {
        Arc::new(ReservingFileSystem {
            reserve: self.clone(),
            class,
        })
    }

    /// Returns the size of the reserve, which includes the retained files.
    pub fn get_length(&self) -> u64 {
        self.file_bytes.load(Ordering::Relaxed) + self.retained_bytes.load(Ordering::Relaxed)
    }

    pub fn get_max_length(&self) -> u64 {
        self.max_bytes
    }

    /// Returns the most that moves between two files at a time.
    pub fn get_step_bytes(&self) -> u64 {
        (self.max_bytes / STEP_COUNT)
            .max(1)
            .next_multiple_of(BLOCK_BYTES as u64)
    }

    pub fn get_lost_bytes(&self) -> u64 {
        self.lost_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether another program competes for the blocks that the store releases.
    pub fn is_contended(&self) -> bool {
        self.get_lost_bytes() > self.max_bytes / CONTENTION_DIVISOR
    }

    /// Returns how much more other programs may take before merges end.
    pub fn count_losable_bytes(&self) -> u64 {
        (self.max_bytes / MAX_MERGE_LOSS_DIVISOR).saturating_sub(self.get_lost_bytes())
    }

    /// Returns whether [`Self::open_and_grow`] has work on a disk with `free_bytes`.
    pub fn can_grow(&self, free_bytes: u64) -> bool {
        self.get_length() > self.max_bytes && self.retained_bytes.load(Ordering::Relaxed) > 0
            || (free_bytes > 0 && self.file_bytes.load(Ordering::Relaxed) < self.max_bytes)
            || self.is_at_quota()
    }

    pub fn get_manifest_bytes(&self) -> u64 {
        self.manifest_bytes.load(Ordering::Relaxed)
    }

    pub fn set_manifest_bytes(&self, byte_count: u64) {
        self.manifest_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Returns the file system for the runs of a flush of about `byte_count` bytes.
    pub fn start_flush(self: &Arc<Self>, byte_count: u64) -> Arc<dyn FileSystem> {
        self.flush_bytes.store(byte_count, Ordering::Relaxed);
        self.wrap_file_system(WriteClass::Flush)
    }

    /// Returns the length below which a write of `class` does not shrink the reserve.
    pub fn get_min_length(&self, class: WriteClass) -> u64 {
        let log_bytes = self.max_bytes / LOG_SHARE_DIVISOR;
        match class {
            WriteClass::Flush | WriteClass::Run => log_bytes + self.get_manifest_bytes(),
            WriteClass::Manifest => log_bytes,
            WriteClass::ReclaimingManifest => log_bytes / 2,
            WriteClass::Log => 0,
        }
    }

    /// Grows the file toward `max_bytes`, as far as the disk has space. Of the retained files it frees
    /// only what exceeds `max_bytes`, so another program can take nothing else.
    pub fn open_and_grow(&self) -> io::Result<()> {
        if !self.can_grow(u64::MAX) {
            return Ok(());
        }
        for _ in 0..STEP_COUNT {
            let files = &mut lock_mutex(&self.files);
            self.grow_file(files)?;
            let excess_bytes = self.get_length().saturating_sub(self.max_bytes);
            if excess_bytes == 0 || self.shrink_retained_file(files, excess_bytes)? == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Shrinks `file` to `new_length`. It frees the space that the reserve lacks in small steps, so
    /// that a write of another program can take only one of them.
    pub fn truncate_file(&self, file: &dyn File, new_length: u64) -> io::Result<()> {
        let (mut length, step_bytes) = (file.get_length()?, self.get_step_bytes());
        while self.get_length() < self.max_bytes && length > new_length {
            length = length.saturating_sub(step_bytes).max(new_length);
            file.set_length(length)?;
            sync_or_fail(file.sync_data())?;
            self.open_and_grow()?;
        }
        file.set_length(new_length)
    }

    fn lease_file(&self, name: &str) -> Arc<()> {
        let mut leases = lock_mutex(&self.leases);
        let entry = leases.entry(name.to_owned()).or_default();
        let lease = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lease);
        lease
    }

    /// Runs `unlink_file`, which removes or replaces `name`, and keeps that file if the reserve is
    /// incomplete.
    fn retain_file(
        &self,
        name: &str,
        unlink_file: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        // A file that cannot be opened is only removed.
        let file = (self.get_length() < self.max_bytes)
            .then(|| self.file_system.open_file(name, Access::Direct).ok())
            .flatten();
        unlink_file()?;
        let lease = lock_mutex(&self.leases).remove(name).unwrap_or_default();
        let Some(file) = file else {
            return Ok(());
        };
        let retained = &mut lock_mutex(&self.files).retained;
        let allocated_bytes = file.get_allocated_bytes()?;
        if allocated_bytes > 0 && retained.len() < MAX_RETAINED_COUNT {
            (self.retained_bytes).fetch_add(allocated_bytes, Ordering::Relaxed);
            // Unlike a complete file, this does not show that the contention has ended.
            let missing_bytes = self.max_bytes.saturating_sub(self.get_length());
            let max_lost_bytes = missing_bytes.max(self.max_bytes / CONTENTION_DIVISOR + 1);
            self.lost_bytes.fetch_min(max_lost_bytes, Ordering::Relaxed);
            retained.push(RetainedFile {
                file,
                allocated_bytes,
                lease,
                is_removal_durable: false,
            });
        }
        Ok(())
    }

    /// Frees about `byte_count` bytes of one retained file, and returns how many. 0 means that none
    /// can shrink now.
    fn shrink_retained_file(&self, files: &mut Files, byte_count: u64) -> io::Result<u64> {
        let candidates = files.retained.iter().enumerate();
        let Some((index, retained)) = candidates
            .filter(|(_, retained)| retained.lease.strong_count() == 0)
            .min_by_key(|(_, retained)| retained.allocated_bytes)
        else {
            return Ok(0);
        };
        if !retained.is_removal_durable {
            sync_or_fail(self.file_system.sync_directory())?;
            (files.retained.iter_mut()).for_each(|retained| retained.is_removal_durable = true);
        }
        let retained = &mut files.retained[index];
        let (previous_bytes, mut length) = (retained.allocated_bytes, retained.file.get_length()?);
        // A truncation within a hole frees nothing.
        while retained.allocated_bytes == previous_bytes {
            length = length.saturating_sub(byte_count) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
            match self.record_result(retained.file.set_length(length)) {
                // Closing the file frees all of it.
                Err(error) if is_quota_exceeded(&error) => length = 0,
                result => result?,
            }
            retained.allocated_bytes = match length {
                0 => 0,
                _ => retained.file.get_allocated_bytes()?.min(previous_bytes),
            };
        }
        let freed_bytes = previous_bytes - retained.allocated_bytes;
        (self.retained_bytes).fetch_sub(freed_bytes, Ordering::Relaxed);
        let result = sync_or_fail(retained.file.sync_data());
        (files.retained).retain(|retained| retained.allocated_bytes > 0);
        result.map(|()| freed_bytes)
    }

    fn grow_file(&self, files: &mut Files) -> io::Result<()> {
        let mut allocate_free_space = || {
            if self.is_at_quota() {
                self.probe_quota(files)?;
            }
            let file = self.get_or_open_file(files)?;
            let length = file.get_length()?;
            self.file_bytes.store(length, Ordering::Relaxed);
            let max_length = length.saturating_add(self.file_system.get_available_bytes()?);
            let new_length = self.max_bytes.min(max_length);
            if new_length > length {
                file.allocate_range(length..new_length)?;
                self.file_bytes.store(new_length, Ordering::Relaxed);
            }
            if new_length == self.max_bytes {
                self.lost_bytes.store(0, Ordering::Relaxed);
            }
            Ok(())
        };
        match self.record_result(allocate_free_space()) {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result,
        }
    }

    fn get_or_open_file(&self, files: &mut Files) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &files.file {
            return Ok(file.clone());
        }
        let file = match self.file_system.open_file(FILE_NAME, Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.file_system.create_file(FILE_NAME)
            }
            result => result,
        };
        Ok(files.file.insert(file?).clone())
    }

    /// Frees up to about `byte_count` bytes for a write of `class`, and returns how many.
    fn release_bytes(
        &self,
        files: &mut Files,
        byte_count: u64,
        class: WriteClass,
    ) -> io::Result<u64> {
        let spare_bytes = self.get_length().saturating_sub(self.get_min_length(class));
        let remaining_bytes = match class {
            WriteClass::Flush => self.flush_bytes.load(Ordering::Relaxed),
            _ => 0,
        };
        if spare_bytes <= remaining_bytes {
            return Ok(0);
        }
        // At a quota each release may replace the file.
        let min_bytes = u64::from(self.is_at_quota()) * self.get_step_bytes();
        let byte_count = byte_count.max(min_bytes).min(spare_bytes);
        let freed_bytes = self.shrink_retained_file(files, byte_count)?;
        let length = self.file_bytes.load(Ordering::Relaxed);
        if freed_bytes > 0 || length == 0 {
            return Ok(freed_bytes);
        }
        self.shrink_file(files, length.saturating_sub(byte_count))?;
        Ok(length - self.file_bytes.load(Ordering::Relaxed))
    }

    fn record_write(&self, byte_count: usize, class: WriteClass) {
        if class == WriteClass::Flush {
            // One thread writes a flush.
            let flush_bytes = self.flush_bytes.load(Ordering::Relaxed);
            let remaining_bytes = flush_bytes.saturating_sub(byte_count as u64);
            self.flush_bytes.store(remaining_bytes, Ordering::Relaxed);
        }
    }

    /// Runs `write` without the reserve.
    fn try_write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _guard = self
            .write_lock
            .read()
            .unwrap_or_else(PoisonError::into_inner);
        self.record_result(write())
    }

    /// Repeats `write` while it finds the disk full and the reserve can shrink. `target` is its file
    /// and its size in bytes, unless it changes only the directory.
    fn retry_write<T>(
        &self,
        target: Option<(&dyn File, usize)>,
        class: WriteClass,
        write: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut result = self.try_write(&write);
        if !result.as_ref().is_err_and(is_disk_full) {
            return result;
        }
        let files = &mut lock_mutex(&self.files);
        let _guard = self
            .write_lock
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        // A write that fails may have allocated some of its blocks.
        let count_kept_bytes = || -> io::Result<u64> {
            let file_bytes = target.map_or(Ok(0), |(file, _)| file.get_allocated_bytes())?;
            Ok(file_bytes.saturating_add(self.file_system.get_available_bytes()?))
        };
        let byte_count = target.map_or(1, |(_, byte_count)| byte_count);
        let mut release_bytes = byte_count.next_multiple_of(BLOCK_BYTES) as u64;
        let mut kept_bytes = count_kept_bytes()?;
        while let released_bytes @ 1.. = self.release_bytes(files, release_bytes, class)? {
            result = write();
            if !result.as_ref().is_err_and(is_disk_full) {
                break;
            }
            let expected_bytes = kept_bytes.saturating_add(released_bytes);
            kept_bytes = count_kept_bytes()?;
            match expected_bytes.saturating_sub(kept_bytes) {
                // The free space of the volume shows no loss within a quota.
                _ if self.is_at_quota() => {}
                0 => release_bytes = RELEASE_OVERHEAD_BYTES,
                lost_bytes => drop(self.lost_bytes.fetch_add(lost_bytes, Ordering::Relaxed)),
            }
            if class == WriteClass::Run && self.count_losable_bytes() == 0 {
                break;
            }
        }
        // Any other program would take what the write has left.
        if !self.is_at_quota() {
            self.grow_file(files)?;
        }
        result
    }
}
