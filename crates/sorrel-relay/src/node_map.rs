//! A map by node ID, for the tables that every message looks up.

use std::collections::BTreeMap;
use std::ops::Index;

use sorrel_wire::frame::NodeId;

/// A lower ID is an index into a vector. Clusters number their nodes consecutively.
const MAX_INDEXED_COUNT: usize = 1 << 12;

/// Like a `BTreeMap`, including its order, but a lookup usually takes constant time.
pub struct NodeMap<V> {
    indexed: Vec<Option<Box<(NodeId, V)>>>,
    overflow: BTreeMap<NodeId, V>,
}

impl<V> Default for NodeMap<V> {
    fn default() -> Self {
        Self {
            indexed: Vec::new(),
            overflow: BTreeMap::new(),
        }
    }
}

impl<V> NodeMap<V> {
    /// Returns the value of `node_id`.
    #[inline]
    pub fn get(&self, node_id: &NodeId) -> Option<&V> {
        match self.indexed.get(node_id.0 as usize) {
            Some(entry) => entry.as_ref().map(|entry| &entry.1),
            None => self.overflow.get(node_id),
        }
    }

    /// Returns the value of `node_id`.
    #[inline]
    pub fn get_mut(&mut self, node_id: &NodeId) -> Option<&mut V> {
        match self.indexed.get_mut(node_id.0 as usize) {
            Some(entry) => entry.as_mut().map(|entry| &mut entry.1),
            None => self.overflow.get_mut(node_id),
        }
    }

    /// Returns the value of `node_id`, which is the default if it had none.
    #[inline]
    pub fn get_or_insert_default(&mut self, node_id: NodeId) -> &mut V
    where
        V: Default,
    {
        let index = node_id.0 as usize;
        match self.indexed.get(index) {
            Some(Some(_)) => &mut self.indexed[index].as_mut().expect("it has matched").1,
            _ => self.get_or_insert_unindexed(node_id),
        }
    }

    /// Sets the value of `node_id`.
    pub fn insert(&mut self, node_id: NodeId, value: V) {
        let index = node_id.0 as usize;
        if index >= MAX_INDEXED_COUNT {
            self.overflow.insert(node_id, value);
            return;
        }
        if index >= self.indexed.len() {
            self.indexed.resize_with(index + 1, || None);
        }
        self.indexed[index] = Some(Box::new((node_id, value)));
    }

    /// Removes and returns the value of `node_id`.
    pub fn remove(&mut self, node_id: &NodeId) -> Option<V> {
        match self.indexed.get_mut(node_id.0 as usize) {
            Some(entry) => entry.take().map(|entry| entry.1),
            None => self.overflow.remove(node_id),
        }
    }

    /// Returns the entries by ascending ID.
    pub fn iter(&self) -> impl Iterator<Item = (&NodeId, &V)> {
        let indexed = self.indexed.iter().flatten();
        (indexed.map(|entry| (&entry.0, &entry.1))).chain(&self.overflow)
    }

    /// Returns the entries by ascending ID.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&NodeId, &mut V)> {
        let indexed = self.indexed.iter_mut().flatten();
        (indexed.map(|entry| (&entry.0, &mut entry.1))).chain(&mut self.overflow)
    }

    /// Returns the values by ascending ID.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    #[cold]
    #[inline(never)]
    fn get_or_insert_unindexed(&mut self, node_id: NodeId) -> &mut V
    where
        V: Default,
    {
        if self.get(&node_id).is_none() {
            self.insert(node_id, V::default());
        }
        self.get_mut(&node_id).expect("node_id has a value")
    }
}

impl<V> Index<&NodeId> for NodeMap<V> {
    type Output = V;

    fn index(&self, node_id: &NodeId) -> &V {
        self.get(node_id).expect("node_id has a value")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_node_id() -> impl Strategy<Value = NodeId> {
        let limit = MAX_INDEXED_COUNT as u32;
        prop_oneof![0..4_u32, limit - 2..limit + 2, Just(u32::MAX)].prop_map(NodeId)
    }

    proptest! {
        #[test]
        fn agrees_with_an_ordered_map(steps in prop::collection::vec((generate_node_id(), 0..3), 0..40)) {
            let (mut map, mut expected) = (NodeMap::<u32>::default(), BTreeMap::<_, u32>::new());
            for (node_id, operation) in steps {
                match operation {
                    0 => prop_assert_eq!(map.remove(&node_id), expected.remove(&node_id)),
                    1 => {
                        map.insert(node_id, 7);
                        expected.insert(node_id, 7);
                    }
                    _ => {
                        *map.get_or_insert_default(node_id) += 1;
                        *expected.entry(node_id).or_default() += 1;
                    }
                }
                prop_assert_eq!(map.get(&node_id), expected.get(&node_id));
                prop_assert!(map.iter().eq(expected.iter()));
                prop_assert!(map.iter_mut().eq(expected.iter_mut()));
            }
        }
    }
}
