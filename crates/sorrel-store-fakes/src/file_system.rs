//! A deterministic in-memory file system with injectable faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_store::executor::lock_mutex;
use sorrel_store::fs::{Access, BLOCK_BYTES, File, FileSystem};

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// A [`FileSystem`] that keeps only what POSIX promises across a power loss. Clones share it.
#[derive(Clone, Default)]
pub struct SimulatedFileSystem(Arc<Mutex<Disk>>);

#[derive(Default)]
struct Disk {
    entries: BTreeMap<String, SharedInode>,
    durable_entries: BTreeMap<String, SharedInode>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: Option<u64>,
    /// Operations that still succeed before every one fails.
    remaining_operation_count: Option<u64>,
    /// Operations until another program takes the free space.
    fill_operation_count: Option<u64>,
    /// It takes the free space again after each this many operations.
    fill_period: Option<u64>,
    /// Removed files keep their blocks while they have a handle.
    removed_inodes: Vec<SharedInode>,
    should_fail_sync: bool,
    are_reads_failing: bool,
    blocking_read_count: u64,
    paused_duration: Duration,
}

type SharedInode = Arc<Mutex<Inode>>;

#[derive(Default)]
struct Inode {
    contents: Vec<u8>,
    durable_contents: Vec<u8>,
    unsynced_ranges: Vec<std::ops::Range<usize>>,
    /// The page cache. Only reads fill it, so that the first read of every block misses.
    cached_blocks: BTreeSet<usize>,
    unreadable_ranges: Vec<std::ops::Range<usize>>,
    /// The file has been synced. Until then a durable name does not make it exist.
    is_durable: bool,
    handle_count: usize,
}

/// An atomic change to the directory; a rename has both parts.
struct DirectoryChange {
    unlinked: Option<String>,
    linked: Option<(String, SharedInode)>,
}

struct Handle {
    disk: Arc<Mutex<Disk>>,
    inode: SharedInode,
    /// Offsets, lengths and buffers must be aligned, and reads bypass the page cache.
    is_direct: bool,
}

impl SimulatedFileSystem {
    /// Returns the disk as a power loss would leave it. Each unsynced file, sector, length and
    /// directory change survives independently of the others, so writes are lost, torn and reordered.
    pub fn recover_after_power_loss(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let survival_probability = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut is_surviving = || rng.random_bool(survival_probability);
        let disk = lock_mutex(&self.0);
        let mut entries = disk.durable_entries.clone();
        for change in disk.unsynced_changes.iter().filter(|_| is_surviving()) {
            change.apply_to(&mut entries);
        }
        entries.retain(|_, inode| lock_mutex(inode).is_durable || is_surviving());
        for inode in entries.values_mut() {
            let mut contents = lock_mutex(inode).durable_contents.clone();
            lock_mutex(inode).copy_unsynced(&mut contents, &mut is_surviving);
            let durable_contents = contents.clone();
            *inode = Arc::new(Mutex::new(Inode {
                contents,
                durable_contents,
                is_durable: true,
                ..Inode::default()
            }));
        }
        Self(Arc::new(Mutex::new(Disk {
            durable_entries: entries.clone(),
            entries,
            capacity_bytes: disk.capacity_bytes,
            ..Disk::default()
        })))
    }

    /// Lets `operation_count` more writes, syncs and directory changes succeed and fails the rest,
    /// which stops a task in its middle. `None` removes the limit.
    pub fn fail_after_operations(&self, operation_count: Option<u64>) {
        lock_mutex(&self.0).remaining_operation_count = operation_count;
    }

    /// Fails the next sync. As on Linux, a later sync succeeds without writing the lost data.
    pub fn fail_next_sync(&self) {
        lock_mutex(&self.0).should_fail_sync = true;
    }

    /// Sets the disk size, which may be below the current use. `None` is unlimited.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        lock_mutex(&self.0).capacity_bytes = capacity_bytes;
    }

    /// Reduces the capacity to the used bytes once, after `operation_count` more operations, which
    /// here include queries of the free space.
    pub fn fill_after_operations(&self, operation_count: u64) {
        lock_mutex(&self.0).fill_operation_count = Some(operation_count);
    }

    /// Repeats [`Self::fill_after_operations`] without end, like a program that retries its writes.
    pub fn fill_periodically(&self, operation_count: u64) {
        self.fill_after_operations(0);
        lock_mutex(&self.0).fill_period = Some(operation_count);
    }

    /// Returns whether the last [`Self::fill_after_operations`] has yet to take effect.
    pub fn is_fill_pending(&self) -> bool {
        lock_mutex(&self.0).fill_operation_count.is_some()
    }

    /// Empties the page cache of every file that has a name.
    pub fn evict_page_cache(&self) {
        for inode in lock_mutex(&self.0).entries.values() {
            lock_mutex(inode).cached_blocks.clear();
        }
    }

    /// Returns the number of reads that have missed the page cache and waited for the disk.
    pub fn count_blocking_reads(&self) -> u64 {
        lock_mutex(&self.0).blocking_read_count
    }

    /// Returns the total of the pauses that threads have asked for.
    pub fn get_paused_duration(&self) -> Duration {
        lock_mutex(&self.0).paused_duration
    }

    /// Returns the bytes that reads have put in the page cache.
    pub fn count_cached_bytes(&self) -> usize {
        let disk = lock_mutex(&self.0);
        let inodes = disk.entries.values();
        inodes
            .map(|inode| lock_mutex(inode).cached_blocks.len() * BLOCK_BYTES)
            .sum()
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        lock_mutex(&self.0).get_used_bytes()
    }

    /// Returns the contents of every file by name.
    pub fn read_files(&self) -> BTreeMap<String, Vec<u8>> {
        let disk = lock_mutex(&self.0);
        disk.entries
            .iter()
            .map(|(name, inode)| (name.clone(), lock_mutex(inode).contents.clone()))
            .collect()
    }

    /// Inverts the lowest bit of the byte at `offset`. Returns whether that byte exists.
    pub fn flip_bit(&self, name: &str, offset: usize) -> bool {
        let disk = lock_mutex(&self.0);
        let Some(mut inode) = disk.entries.get(name).map(|inode| lock_mutex(inode)) else {
            return false;
        };
        let flip_in = |contents: &mut [u8]| contents.get_mut(offset).map(|byte| *byte ^= 1);
        flip_in(&mut inode.durable_contents);
        flip_in(&mut inode.contents).is_some()
    }

    /// Makes every read of the block at `offset` fail with `EIO`, until the next power loss.
    pub fn fail_block_reads(&self, name: &str, offset: usize) -> io::Result<()> {
        let start = offset - offset % BLOCK_BYTES;
        self.fail_range_reads(name, start..start + BLOCK_BYTES)
    }

    /// The same for every read that overlaps `offsets`.
    pub fn fail_range_reads(&self, name: &str, offsets: std::ops::Range<usize>) -> io::Result<()> {
        let inode = lock_mutex(&self.0).find_inode(name)?;
        lock_mutex(&inode).unreadable_ranges.push(offsets);
        Ok(())
    }

    /// Makes every read fail with `EIO`, or ends that. A power loss ends it too.
    pub fn set_reads_failing(&self, are_reads_failing: bool) {
        lock_mutex(&self.0).are_reads_failing = are_reads_failing;
    }

    /// Ends the failures of [`Self::fail_block_reads`].
    pub fn restore_blocks(&self) {
        for inode in lock_mutex(&self.0).entries.values() {
            lock_mutex(inode).unreadable_ranges.clear();
        }
    }

    fn create_handle(&self, inode: SharedInode, is_direct: bool) -> Arc<dyn File> {
        lock_mutex(&inode).handle_count += 1;
        Arc::new(Handle {
            disk: self.0.clone(),
            inode,
            is_direct,
        })
    }
}

impl Disk {
    fn advance_fill(&mut self) {
        if self.fill_operation_count == Some(0) {
            self.capacity_bytes = Some(self.get_used_bytes());
            self.fill_operation_count = self.fill_period;
        }
        self.fill_operation_count =
            (self.fill_operation_count).and_then(|count| count.checked_sub(1));
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        self.advance_fill();
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("injected I/O failure"))?;
        }
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.should_fail_sync) {
            true => Err(io::Error::other("injected fsync failure")),
            false => Ok(()),
        }
    }

    fn change_directory(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.begin_operation()?;
        let removed_name = match &change.linked {
            Some((name, _)) => Some(name),
            None => change.unlinked.as_ref(),
        };
        let removed_inode = removed_name.and_then(|name| self.entries.get(name));
        self.removed_inodes.extend(removed_inode.cloned());
        (self.removed_inodes).retain(|inode| lock_mutex(inode).handle_count > 0);
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.entries
            .get(name)
            .cloned()
            .ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        let open_inodes =
            (self.removed_inodes.iter()).filter(|inode| lock_mutex(inode).handle_count > 0);
        (self.entries.values().chain(open_inodes))
            .map(|inode| lock_mutex(inode).contents.len() as u64)
            .sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| {
            capacity.saturating_sub(self.get_used_bytes())
        })
    }
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.unlinked {
            entries.remove(name);
        }
        entries.extend(self.linked.clone());
    }
}

impl Inode {
    fn read_contents(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        if (self.unreadable_ranges.iter()).any(|range| range.start.max(start) < range.end.min(end))
        {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = (self.contents).get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// Copies to `target` the length and the unsynced sectors that `is_surviving` selects.
    fn copy_unsynced(&self, target: &mut Vec<u8>, mut is_surviving: impl FnMut() -> bool) {
        if is_surviving() {
            target.resize(self.contents.len(), 0);
        }
        let length = target.len().min(self.contents.len());
        for range in &self.unsynced_ranges {
            for sector in range.start / SECTOR_BYTES..range.end.min(length).div_ceil(SECTOR_BYTES) {
                let bytes = sector * SECTOR_BYTES..length.min((sector + 1) * SECTOR_BYTES);
                if is_surviving() {
                    target[bytes.clone()].copy_from_slice(&self.contents[bytes]);
                }
            }
        }
    }
}

impl FileSystem for SimulatedFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock_mutex(&self.0).entries.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if let Ok(file) = self.open_file(name, Access::Read) {
            return file.set_length(0).map(|()| file);
        }
        let inode = SharedInode::default();
        let linked = Some((name.to_owned(), inode.clone()));
        lock_mutex(&self.0).change_directory(DirectoryChange {
            unlinked: None,
            linked,
        })?;
        Ok(self.create_handle(inode, false))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.create_handle(
            lock_mutex(&self.0).find_inode(name)?,
            access != Access::Read,
        ))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        let linked = Some((new_name.to_owned(), disk.find_inode(name)?));
        disk.change_directory(DirectoryChange {
            unlinked: Some(name.to_owned()),
            linked,
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        disk.find_inode(name)?;
        disk.change_directory(DirectoryChange {
            unlinked: Some(name.to_owned()),
            linked: None,
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut disk = lock_mutex(&self.0);
        disk.begin_operation()?;
        disk.begin_sync()?;
        disk.durable_entries = disk.entries.clone();
        disk.unsynced_changes.clear();
        Ok(())
    }

    fn pause_thread(&self, duration: Duration) {
        lock_mutex(&self.0).paused_duration += duration;
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let mut disk = lock_mutex(&self.0);
        disk.advance_fill();
        Ok(disk.get_available_bytes())
    }
}

/// Returns the indexes of the blocks that `length` bytes at `offset` touch.
fn list_blocks(offset: u64, length: usize) -> std::ops::Range<usize> {
    offset as usize / BLOCK_BYTES..(offset as usize + length).div_ceil(BLOCK_BYTES)
}

impl Handle {
    fn check_alignment(&self, buffer: &[u8], offset: u64) {
        let bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
        assert!(
            !self.is_direct || bits.is_multiple_of(BLOCK_BYTES),
            "direct I/O at offset={offset} with length={} is not aligned",
            buffer.len()
        );
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // A failed assertion may have poisoned the lock.
        if let Ok(mut inode) = self.inode.lock() {
            inode.handle_count -= 1;
        }
    }
}

impl File for Handle {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset);
        let mut disk = lock_mutex(&self.disk);
        if disk.are_reads_failing {
            return Err(rustix::io::Errno::IO.into());
        }
        let mut inode = lock_mutex(&self.inode);
        if self.is_direct {
            disk.blocking_read_count += 1;
            return inode.read_contents(buffer, offset);
        }
        let cached_count = inode.cached_blocks.len();
        inode
            .cached_blocks
            .extend(list_blocks(offset, buffer.len()));
        disk.blocking_read_count += u64::from(inode.cached_blocks.len() > cached_count);
        inode.read_contents(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let are_reads_failing = lock_mutex(&self.disk).are_reads_failing;
        let inode = lock_mutex(&self.inode);
        let mut blocks = list_blocks(offset, buffer.len());
        Ok(!are_reads_failing
            && blocks.all(|block| inode.cached_blocks.contains(&block))
            && inode.read_contents(buffer, offset).is_ok())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset);
        let mut disk = lock_mutex(&self.disk);
        disk.begin_operation()?;
        let available_bytes = disk.get_available_bytes();
        let mut inode = lock_mutex(&self.inode);
        let range = offset as usize..offset as usize + buffer.len();
        let length = inode.contents.len().max(range.end);
        if (length - inode.contents.len()) as u64 > available_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        inode.contents.resize(length, 0);
        inode.contents[range.clone()].copy_from_slice(buffer);
        inode.unsynced_ranges.push(range);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(lock_mutex(&self.inode).contents.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        lock_mutex(&self.disk).begin_operation()?;
        let mut inode = lock_mutex(&self.inode);
        let truncated_range = length as usize..inode.contents.len();
        inode.unsynced_ranges.push(truncated_range);
        inode.contents.resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = lock_mutex(&self.disk);
        disk.begin_operation()?;
        let result = disk.begin_sync();
        let mut inode = lock_mutex(&self.inode);
        if result.is_ok() {
            let mut durable_contents = std::mem::take(&mut inode.durable_contents);
            inode.copy_unsynced(&mut durable_contents, || true);
            inode.durable_contents = durable_contents;
            inode.is_durable = true;
        }
        inode.unsynced_ranges.clear();
        result
    }
}
