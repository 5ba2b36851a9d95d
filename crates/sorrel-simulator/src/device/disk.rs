//! A device's disk: a [`MemoryStorage`] that several processes share and that can fail.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use sorrel_sync::{MemoryStorage, Storage, StorageError};

/// What a disk has room for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DiskSpace {
    /// Everything.
    #[default]
    Available,
    /// This many bytes in all. A margin beyond them takes small transactions.
    Limited(u64),
    /// Transactions that add up to 16 KiB, as in the margin of the real storage.
    Low,
    /// No value.
    Full,
}

/// The most that a transaction adds with [`DiskSpace::Low`].
const LOW_SPACE_BYTES: usize = 16 << 10;

/// The margin of [`DiskSpace::Limited`].
const MARGIN_BYTES: u64 = 128 << 10;

/// What it holds back for deletions.
const RESERVE_BYTES: u64 = 256 << 10;

/// What an entry takes beside its key and its value.
const ENTRY_BYTES: usize = 100;

/// The call of a transaction that fails. None depends on how a device divides its state among keys, so a
/// change of that layout leaves a run as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StorageFault {
    Begin,
    FirstRead,
    FirstWrite,
    /// An access to an entry of a record or a message, after this many others.
    BlobAccess(u32),
    Commit,
}

/// The keys of a device's state are shorter: a table and at most one device ID.
const MIN_BLOB_KEY_BYTES: usize = 18;

/// Clones refer to the same disk.
#[derive(Clone, Default)]
pub(super) struct Disk(Rc<RefCell<DiskState>>);

#[derive(Default)]
struct DiskState {
    storage: MemoryStorage,
    /// Counts the commits that wrote.
    version: u64,
    /// Differs from that of the disk from which this one was restored.
    instance_id: u128,
    /// Each opening changes `instance_id`, as in a browser.
    is_instance_id_volatile: bool,
    space: DiskSpace,
    fault: Option<StorageFault>,
}

impl DiskState {
    /// Returns the limit and the used bytes of a [`DiskSpace::Limited`], with those of the open transaction.
    fn measure_space(&mut self) -> Result<Option<(u64, u64)>, StorageError> {
        let DiskSpace::Limited(max_bytes) = self.space else {
            return Ok(None);
        };
        Ok(Some((max_bytes, count_used_bytes(&mut self.storage)?)))
    }
}

fn count_used_bytes(storage: &mut MemoryStorage) -> Result<u64, StorageError> {
    let entries = storage.scan(&[], &[u8::MAX], usize::MAX)?;
    let sizes = (entries.iter()).map(|(key, value)| key.len() + value.len() + ENTRY_BYTES);
    Ok(sizes.sum::<usize>() as u64)
}

impl Disk {
    pub fn get_instance_id(&self) -> u128 {
        self.0.borrow().instance_id
    }

    pub fn is_instance_id_volatile(&self) -> bool {
        self.0.borrow().is_instance_id_volatile
    }

    pub fn set_instance_id_volatile(&self, is_volatile: bool) {
        self.0.borrow_mut().is_instance_id_volatile = is_volatile;
    }

    pub fn from_backup(storage: MemoryStorage, instance_id: u128) -> Self {
        Self(Rc::new(RefCell::new(DiskState {
            storage,
            instance_id,
            ..DiskState::default()
        })))
    }

    pub fn take_backup(&self) -> MemoryStorage {
        self.0.borrow().storage.clone()
    }

    pub fn get_version(&self) -> u64 {
        self.0.borrow().version
    }

    pub fn set_space(&self, space: DiskSpace) {
        self.0.borrow_mut().space = space;
    }

    pub fn is_limited(&self) -> bool {
        matches!(self.0.borrow().space, DiskSpace::Limited(_))
    }

    pub fn count_used_bytes(&self) -> u64 {
        (self.read_committed(count_used_bytes)).expect("a `MemoryStorage` never fails")
    }

    pub fn set_fault(&self, fault: Option<StorageFault>) {
        self.0.borrow_mut().fault = fault;
    }

    pub fn open_storage(&self) -> ProcessStorage {
        if self.is_instance_id_volatile() {
            self.0.borrow_mut().instance_id += 1 << 64;
        }
        ProcessStorage {
            disk: self.clone(),
            seen_version: self.get_version(),
            has_written: false,
            added_bytes: 0,
            initial_bytes: 0,
            uses_reserve: false,
        }
    }

    pub fn open_read_only_storage(&self) -> ReadOnlyStorage {
        ReadOnlyStorage(self.clone())
    }

    /// Makes `call`, which accesses `key`, unless the fault is `kind` or is due at that key.
    fn call_with_faults<T>(
        &self,
        (kind, key): (StorageFault, &[u8]),
        call: impl FnOnce(&mut MemoryStorage) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let mut state = self.0.borrow_mut();
        let is_failing = match &mut state.fault {
            Some(StorageFault::BlobAccess(count)) if key.len() >= MIN_BLOB_KEY_BYTES => {
                std::mem::replace(count, count.saturating_sub(1)) == 0
            }
            fault => *fault == Some(kind),
        };
        if is_failing {
            state.fault = None;
            return Err(StorageError::Backend("injected I/O error".into()));
        }
        call(&mut state.storage)
    }

    fn read_committed<T>(
        &self,
        read: impl FnOnce(&mut MemoryStorage) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let storage = &mut self.0.borrow_mut().storage;
        storage.begin()?;
        let result = read(storage);
        storage.rollback();
        result
    }
}

/// One process's handle on a [`Disk`]. The simulator ends each transaction within one step, so
/// transactions of different processes never overlap.
pub(super) struct ProcessStorage {
    disk: Disk,
    seen_version: u64,
    has_written: bool,
    /// Counted only with [`DiskSpace::Low`].
    added_bytes: usize,
    /// The used bytes before the transaction. Measured only with [`DiskSpace::Limited`].
    initial_bytes: u64,
    /// The transaction may exceed a [`DiskSpace::Limited`].
    uses_reserve: bool,
}

impl Storage for ProcessStorage {
    fn get_instance_id(&self) -> Option<u128> {
        Some(self.disk.0.borrow().instance_id)
    }

    fn is_instance_id_volatile(&self) -> bool {
        self.disk.is_instance_id_volatile()
    }

    fn estimate_free_bytes(&self) -> Result<Option<u64>, StorageError> {
        let space = self.disk.0.borrow_mut().measure_space()?;
        Ok(space.map(|(max_bytes, used_bytes)| max_bytes.saturating_sub(used_bytes)))
    }

    fn use_reserve(&mut self, _freed_bytes: u64) -> Result<(), StorageError> {
        self.uses_reserve |= !self.has_written;
        Ok(())
    }

    fn begin(&mut self) -> Result<bool, StorageError> {
        self.uses_reserve = false;
        let space = self.disk.0.borrow_mut().measure_space()?;
        self.initial_bytes = space.map_or(0, |(_, used_bytes)| used_bytes);
        self.disk
            .call_with_faults((StorageFault::Begin, &[]), MemoryStorage::begin)?;
        (self.has_written, self.added_bytes) = (false, 0);
        let version = self.disk.get_version();
        Ok(std::mem::replace(&mut self.seen_version, version) != version)
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        if self.has_written
            && let Some((max_bytes, used_bytes)) = self.disk.0.borrow_mut().measure_space()?
        {
            let growth_bytes = used_bytes.saturating_sub(self.initial_bytes);
            let margin_bytes = MARGIN_BYTES * u64::from(growth_bytes <= LOW_SPACE_BYTES as u64);
            let reserve_bytes = RESERVE_BYTES * u64::from(self.uses_reserve);
            if growth_bytes > 0 && used_bytes > max_bytes + margin_bytes + reserve_bytes {
                return Err(StorageError::Full);
            }
        }
        self.disk
            .call_with_faults((StorageFault::Commit, &[]), MemoryStorage::commit)?;
        if self.has_written {
            self.seen_version += 1;
            self.disk.0.borrow_mut().version = self.seen_version;
        }
        Ok(())
    }

    fn rollback(&mut self) {
        self.disk.0.borrow_mut().storage.rollback();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.disk
            .call_with_faults((StorageFault::FirstRead, key), |storage| storage.get(key))
    }

    fn put(&mut self, key: &[u8], value: Bytes) -> Result<(), StorageError> {
        let space = self.disk.0.borrow().space;
        if space == DiskSpace::Low {
            let previous = self.disk.0.borrow_mut().storage.get(key)?;
            self.added_bytes +=
                (value.len()).saturating_sub(previous.map_or(0, |previous| previous.len()));
        }
        if space == DiskSpace::Full || self.added_bytes > LOW_SPACE_BYTES {
            return Err(StorageError::Full);
        }
        self.has_written = true;
        self.disk
            .call_with_faults((StorageFault::FirstWrite, key), |storage| {
                storage.put(key, value)
            })
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), StorageError> {
        self.has_written = true;
        self.disk
            .call_with_faults((StorageFault::FirstWrite, key), |storage| {
                storage.delete(key)
            })
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Bytes)>, StorageError> {
        self.disk
            .call_with_faults((StorageFault::FirstRead, start), |storage| {
                storage.scan(start, end, limit)
            })
    }
}

/// A view of the committed state of a [`Disk`] for the invariant checks. It holds no transaction
/// between calls, never fails and discards writes, so it cannot influence a run.
pub(super) struct ReadOnlyStorage(Disk);

impl Storage for ReadOnlyStorage {
    fn begin(&mut self) -> Result<bool, StorageError> {
        Ok(false)
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        Ok(())
    }

    fn rollback(&mut self) {}

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.0.read_committed(|storage| storage.get(key))
    }

    fn put(&mut self, _: &[u8], _: Bytes) -> Result<(), StorageError> {
        Ok(())
    }

    fn delete(&mut self, _: &[u8]) -> Result<(), StorageError> {
        Ok(())
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Bytes)>, StorageError> {
        self.0
            .read_committed(|storage| storage.scan(start, end, limit))
    }
}
