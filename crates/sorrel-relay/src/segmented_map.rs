//! A hash map whose growth moves only a small part of its entries.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashMapExt};

/// At a million entries, a segment grows in about 0.3 ms.
const SEGMENT_COUNT: usize = 64;

/// A map is split when it reaches this many entries, which takes about as long.
const MAX_UNSPLIT_COUNT: usize = 7 << 10;

/// It cannot be iterated, because that order would make simulations irreproducible.
pub struct SegmentedMap<K, V>(Storage<K, V>);

enum Storage<K, V> {
    /// A lookup takes one hash and one cache miss less. Most maps stay this small.
    Unsplit(HashMap<K, V>),
    Split(Segments<K, V>),
}

struct Segments<K, V> {
    hasher: RandomState,
    maps: Box<[HashMap<K, V>; SEGMENT_COUNT]>,
}

impl<K, V> Default for SegmentedMap<K, V> {
    fn default() -> Self {
        Self(Storage::Unsplit(HashMap::default()))
    }
}

impl<K: Hash + Eq, V> SegmentedMap<K, V> {
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let map = match &self.0 {
            Storage::Unsplit(map) => map,
            Storage::Split(segments) => &segments.maps[segments.get_index(key)],
        };
        map.get(key)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.select_map(key).get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        if let Storage::Unsplit(map) = &mut self.0
            && map.len() >= MAX_UNSPLIT_COUNT
        {
            self.0 = Storage::Split(Segments::from_map(std::mem::take(map)));
        }
        self.select_map(&key).entry(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.select_map(key).remove(key)
    }

    #[inline]
    fn select_map(&mut self, key: &K) -> &mut HashMap<K, V> {
        match &mut self.0 {
            Storage::Unsplit(map) => map,
            Storage::Split(segments) => &mut segments.maps[segments.get_index(key)],
        }
    }
}

impl<K: Hash + Eq, V> Segments<K, V> {
    fn from_map(map: HashMap<K, V>) -> Self {
        let create_map = |_| HashMap::with_capacity(map.len() / SEGMENT_COUNT);
        let mut segments = Self {
            hasher: RandomState::default(),
            maps: Box::new(std::array::from_fn(create_map)),
        };
        for (key, value) in map {
            segments.maps[segments.get_index(&key)].insert(key, value);
        }
        segments
    }

    #[inline]
    fn get_index(&self, key: &K) -> usize {
        self.hasher.hash_one(key) as usize % SEGMENT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreads_consecutive_keys_over_its_segments() {
        let mut map = SegmentedMap::default();
        for key in 0..1_u64 << 16 {
            map.entry(key).or_insert(key);
        }
        assert_eq!(
            (map.remove(&7), map.get(&7), map.get(&8)),
            (Some(7), None, Some(&8))
        );
        assert!((8..1 << 16).all(|key| map.get(&key) == Some(&key)));
        assert!(matches!(map.0, Storage::Split(segments)
            if segments.maps.iter().all(|segment| segment.len() < 1 << 12)));
    }
}
