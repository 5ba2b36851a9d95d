//! The changes that precede a neighbor's list, because its absence is noticed only after half a second.
//!
//! Without them its catch-up would list the whole index of each mailbox that changed in that time
//! (`journal/decisions/zone-outage.md`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;
use sorrel_wire::{CellId, MailboxId};

/// The changes of this many ticks are kept. They cover the silence, and the writes in flight before it.
const SEGMENT_COUNT: usize = 10;

/// Further changes of a tick are not kept.
const MAX_SEGMENT_LENGTH: usize = 1 << 14;

/// A neighbor that returns earlier has missed only the newest changes, which a pull compares anyway.
const MIN_ABSENCE: Duration = Duration::from_secs(3);

pub struct RecentCell {
    pub shard: ShardId,
    pub mailbox_id: MailboxId,
    pub cell_id: CellId,
    /// Otherwise it was removed.
    pub is_appended: bool,
}

/// The changes of one tick, oldest first.
pub type Segment = Arc<Vec<RecentCell>>;

#[derive(Default)]
pub struct Backfill {
    current_segment: Vec<RecentCell>,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// For each absent neighbor, the time from which they are due, and the segments that its lists lack.
    pending_segments: BTreeMap<NodeId, (Duration, Vec<Segment>)>,
}

impl Backfill {
    pub fn record_cell(&mut self, cell: RecentCell) {
        if self.current_segment.len() < MAX_SEGMENT_LENGTH {
            self.current_segment.push(cell);
        }
    }

    /// Keeps the recent changes for those of `absent_ids` that are not in `previous_ids`.
    pub fn update_absences(
        &mut self,
        previous_ids: &[NodeId],
        absent_ids: &[NodeId],
        now: Duration,
    ) {
        (self.pending_segments).retain(|node_id, _| absent_ids.contains(node_id));
        for node_id in absent_ids.iter().filter(|id| !previous_ids.contains(id)) {
            if !self.current_segment.is_empty() {
                self.finish_segment();
            }
            let segments = Vec::from_iter(self.segments.iter().cloned());
            (self.pending_segments).insert(*node_id, (now + MIN_ABSENCE, segments));
        }
    }

    /// Returns the next segment of each neighbor that is due. Those of one neighbor come newest first.
    pub fn handle_tick(&mut self, now: Duration) -> Vec<(NodeId, Segment)> {
        self.finish_segment();
        let pending = self.pending_segments.iter_mut();
        let due = pending.filter(|(_, (due_at, _))| now >= *due_at);
        due.filter_map(|(node_id, (_, segments))| Some((*node_id, segments.pop()?)))
            .collect()
    }

    fn finish_segment(&mut self) {
        let next_segment = Vec::with_capacity(self.current_segment.len() * 5 / 4);
        let segment = std::mem::replace(&mut self.current_segment, next_segment);
        if self.segments.len() == SEGMENT_COUNT {
            self.segments.pop_front();
        }
        self.segments.push_back(segment.into());
    }
}
