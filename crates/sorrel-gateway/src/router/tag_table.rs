//! A table by link tag in segments, so that neither its growth nor a scan has to cover all entries at once.

use std::collections::HashMap;

use sorrel_wire::frame::Tag;

pub(super) const SEGMENT_COUNT: usize = 256;

/// Link tags are random, so a fast hash function with a fixed seed is safe.
type Segment<T> = HashMap<Tag, T, foldhash::fast::FixedState>;

pub(super) struct TagTable<T>(Box<[Segment<T>; SEGMENT_COUNT]>);

impl<T> Default for TagTable<T> {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| Segment::default())))
    }
}

impl<T> TagTable<T> {
    pub fn contains_key(&self, tag: &Tag) -> bool {
        self.0[select_segment(*tag)].contains_key(tag)
    }

    pub fn get_mut(&mut self, tag: &Tag) -> Option<&mut T> {
        self.0[select_segment(*tag)].get_mut(tag)
    }

    pub fn insert(&mut self, tag: Tag, value: T) {
        self.0[select_segment(tag)].insert(tag, value);
    }

    pub fn remove(&mut self, tag: &Tag) -> Option<T> {
        self.0[select_segment(*tag)].remove(tag)
    }

    pub fn iterate_segment(&self, index: usize) -> impl ExactSizeIterator<Item = (&Tag, &T)> {
        self.0[index].iter()
    }
}

fn select_segment(tag: Tag) -> usize {
    tag.0 as usize % SEGMENT_COUNT
}
