use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use super::{Storage, StorageError};

/// [`Storage`] in memory, for load generators and simulators. A clone is a backup of the committed
/// state.
#[derive(Default)]
pub struct MemoryStorage {
    entries: BTreeMap<Box<[u8]>, Bytes>,
    /// The value that each write of the open transaction replaced.
    undo_log: Vec<(Box<[u8]>, Option<Bytes>)>,
}

impl Clone for MemoryStorage {
    fn clone(&self) -> Self {
        let mut backup = Self {
            entries: self.entries.clone(),
            undo_log: self.undo_log.clone(),
        };
        backup.rollback();
        backup
    }
}

impl Storage for MemoryStorage {
    fn begin(&mut self) -> Result<bool, StorageError> {
        Ok(false)
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        self.undo_log = Vec::new();
        Ok(())
    }

    fn rollback(&mut self) {
        while let Some((key, previous)) = self.undo_log.pop() {
            match previous {
                Some(value) => self.entries.insert(key, value),
                None => self.entries.remove(&key),
            };
        }
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Ok(self.entries.get(key).cloned())
    }

    fn put(&mut self, key: &[u8], value: Bytes) -> Result<(), StorageError> {
        let previous = self.entries.insert(key.into(), value);
        self.undo_log.push((key.into(), previous));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), StorageError> {
        if let Some((key, previous)) = self.entries.remove_entry(key) {
            self.undo_log.push((key, Some(previous)));
        }
        Ok(())
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Bytes)>, StorageError> {
        let entries = self
            .entries
            .range::<[u8], _>((Bound::Included(start), Bound::Unbounded))
            .take_while(|(key, _)| &***key < end)
            .take(limit);
        Ok(entries
            .map(|(key, value)| (key.to_vec(), value.clone()))
            .collect())
    }
}
