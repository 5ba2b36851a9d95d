//! An insert-only hash table whose slots hold the entries themselves.
//!
//! A lookup in the standard table reads a control byte and then the entry: two cache misses in
//! sequence. Here the hash alone gives the address, so the misses of all tables that an update
//! needs can overlap.

use prefetch_index::prefetch_index;

const MIN_SLOT_COUNT: usize = 16;

/// Linear probing. Callers supply hashes that writers cannot predict.
pub(super) struct FlatTable<K, V> {
    slots: Vec<Option<(K, V)>>,
    entry_count: usize,
}

impl<K, V> Default for FlatTable<K, V> {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            entry_count: 0,
        }
    }
}

impl<K: Eq, V> FlatTable<K, V> {
    /// Memory per entry at the lowest load, just after the table has grown.
    pub const ENTRY_FOOTPRINT_BYTES: usize = 3 * size_of::<Option<(K, V)>>();

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Starts loading the slot of `hash` into the cache, with the next slot, which a probe often needs.
    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        let index = self.get_home_index(hash);
        prefetch_index(&self.slots, index);
        prefetch_index(&self.slots, index.wrapping_add(1));
    }

    #[inline]
    pub fn find_value(&self, hash: u64, key: &K) -> Option<&V> {
        self.slots
            .get(self.find_index(hash, key))?
            .as_ref()
            .map(|(_, value)| value)
    }

    #[inline]
    pub fn find_or_insert(
        &mut self,
        hash: u64,
        key: K,
        create_value: impl FnOnce() -> V,
        hash_key: impl Fn(&K) -> u64,
    ) -> &mut V {
        if 3 * self.entry_count >= 2 * self.slots.len() {
            self.grow_slots(hash_key);
        }
        let index = self.find_index(hash, &key);
        let entry = self.slots[index].get_or_insert_with(|| {
            self.entry_count += 1;
            (key, create_value())
        });
        &mut entry.1
    }

    /// Returns the entries in no order.
    pub fn iterate_entries(&self) -> impl Iterator<Item = &(K, V)> {
        self.slots.iter().flatten()
    }

    /// Removes every value. The slots stay allocated unless they were mostly unused.
    pub fn drain_values(&mut self, mut consume_value: impl FnMut(V)) {
        self.slots
            .iter_mut()
            .filter_map(Option::take)
            .for_each(|(_, value)| consume_value(value));
        if 8 * std::mem::take(&mut self.entry_count) < self.slots.len() {
            self.slots = Vec::new();
        }
    }

    #[cold]
    fn grow_slots(&mut self, hash_key: impl Fn(&K) -> u64) {
        let slots = std::iter::repeat_with(|| None).take(MIN_SLOT_COUNT.max(2 * self.slots.len()));
        for (key, value) in std::mem::replace(&mut self.slots, slots.collect())
            .into_iter()
            .flatten()
        {
            let index = self.find_index(hash_key(&key), &key);
            self.slots[index] = Some((key, value));
        }
    }

    /// Returns the index of `key`, or of the empty slot for it; out of bounds if there are no slots.
    #[inline]
    fn find_index(&self, hash: u64, key: &K) -> usize {
        let mut index = self.get_home_index(hash);
        while let Some(Some((other_key, _))) = self.slots.get(index)
            && other_key != key
        {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    #[inline]
    fn get_home_index(&self, hash: u64) -> usize {
        hash as usize & self.slots.len().wrapping_sub(1)
    }
}
