//! A table by index that grows in segments, so that no insertion moves the earlier entries.

const SEGMENT_LENGTH: usize = 64;

pub(crate) struct SlotTable<T> {
    segments: Vec<Box<[Option<T>]>>,
}

impl<T> Default for SlotTable<T> {
    fn default() -> Self {
        Self {
            segments: Vec::new(),
        }
    }
}

impl<T> SlotTable<T> {
    pub fn insert(&mut self, index: usize, value: T) {
        while self.segments.len() <= index / SEGMENT_LENGTH {
            (self.segments).push((0..SEGMENT_LENGTH).map(|_| None).collect());
        }
        self.segments[index / SEGMENT_LENGTH][index % SEGMENT_LENGTH] = Some(value);
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        self.segments.get_mut(index / SEGMENT_LENGTH)?[index % SEGMENT_LENGTH].take()
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.segments.get_mut(index / SEGMENT_LENGTH)?[index % SEGMENT_LENGTH].as_mut()
    }

    pub fn contains(&self, index: usize) -> bool {
        let segment = self.segments.get(index / SEGMENT_LENGTH);
        segment.is_some_and(|segment| segment[index % SEGMENT_LENGTH].is_some())
    }
}
