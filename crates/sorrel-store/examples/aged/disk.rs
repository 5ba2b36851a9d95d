//! A disk of a given speed with a page cache of a given size, on top of a faster one.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use sorrel_store::fs::{Access, BLOCK_BYTES, File, FileSystem};

/// What a read or a sync takes besides its bytes. Such waits overlap, as on an SSD.
const REQUEST_LATENCY: Duration = Duration::from_micros(100);

/// A file's name and a block index.
type BlockKey = (Arc<str>, u64);

pub struct ThrottledFileSystem {
    pub inner: Box<dyn FileSystem>,
    pub disk: Arc<Disk>,
}

pub struct Disk {
    pub bytes_per_second: f64,
    /// A further limit for each merge thread's reads.
    pub merge_bytes_per_second: Option<f64>,
    pub cache_bytes: u64,
    pub state: Mutex<DiskState>,
}

#[derive(Default)]
pub struct DiskState {
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// All transfers share one queue.
    busy_until: Option<Instant>,
    cached_blocks: HashSet<BlockKey>,
    /// Oldest first.
    eviction_queue: VecDeque<BlockKey>,
}

struct ThrottledFile {
    inner: Arc<dyn File>,
    disk: Arc<Disk>,
    name: Arc<str>,
    is_direct: bool,
}

impl Disk {
    pub fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock().expect("no thread panicked")
    }

    fn wait_for_transfer(&self, byte_count: u64) {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let start = state.busy_until.map_or(now, |time| time.max(now));
        let end = start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        state.busy_until = Some(end);
        drop(state);
        std::thread::sleep(end - now);
    }
}

impl ThrottledFileSystem {
    fn wrap_file(&self, inner: Arc<dyn File>, name: &str, is_direct: bool) -> Arc<dyn File> {
        Arc::new(ThrottledFile {
            inner,
            disk: self.disk.clone(),
            name: name.into(),
            is_direct,
        })
    }
}

impl FileSystem for ThrottledFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create_file(name)?, name, false))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let file = self.inner.open_file(name, access)?;
        Ok(self.wrap_file(file, name, access != Access::Read))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        std::thread::sleep(REQUEST_LATENCY);
        self.inner.sync_directory()
    }

    fn pause_thread(&self, duration: Duration) {
        self.inner.pause_thread(duration);
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

impl ThrottledFile {
    fn list_blocks(&self, offset: u64, length: usize) -> impl Iterator<Item = BlockKey> {
        let end = (offset + length as u64).div_ceil(BLOCK_BYTES as u64);
        (offset / BLOCK_BYTES as u64..end).map(|index| (self.name.clone(), index))
    }

    fn count_uncached_bytes(&self, offset: u64, length: usize) -> u64 {
        let state = self.disk.lock_state();
        let is_uncached = |key: &BlockKey| self.is_direct || !state.cached_blocks.contains(key);
        (self.list_blocks(offset, length).filter(is_uncached).count() * BLOCK_BYTES) as u64
    }

    fn cache_blocks(&self, offset: u64, length: usize) {
        let mut state = self.disk.lock_state();
        for key in self.list_blocks(offset, length).filter(|_| !self.is_direct) {
            if state.cached_blocks.insert(key.clone()) {
                state.eviction_queue.push_back(key);
            }
        }
        while (state.eviction_queue.len() * BLOCK_BYTES) as u64 > self.disk.cache_bytes
            && let Some(key) = state.eviction_queue.pop_front()
        {
            state.cached_blocks.remove(&key);
        }
    }
}

impl File for ThrottledFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let byte_count = self.count_uncached_bytes(offset, buffer.len());
        if byte_count > 0 {
            self.disk.lock_state().read_bytes += byte_count;
            std::thread::sleep(REQUEST_LATENCY);
            self.disk.wait_for_transfer(byte_count);
            self.cache_blocks(offset, buffer.len());
            if let Some(bytes_per_second) = self.disk.merge_bytes_per_second
                && (std::thread::current().name())
                    .is_some_and(|name| name.starts_with("store-merge"))
            {
                std::thread::sleep(Duration::from_secs_f64(
                    byte_count as f64 / bytes_per_second,
                ));
            }
        }
        self.inner.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        Ok(self.count_uncached_bytes(offset, buffer.len()) == 0
            && self.inner.read_exact_at(buffer, offset).is_ok())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.disk.lock_state().written_bytes += buffer.len() as u64;
        self.disk.wait_for_transfer(buffer.len() as u64);
        self.cache_blocks(offset, buffer.len());
        self.inner.write_all_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        std::thread::sleep(REQUEST_LATENCY);
        self.inner.sync_data()
    }
}
