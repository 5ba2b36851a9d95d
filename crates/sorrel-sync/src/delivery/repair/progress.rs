//! Decides what counts in [`Counters::repair_steps`](crate::Counters::repair_steps).

use super::Repair;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::SyncState;
use crate::history::History;
use crate::message::envelope::MessageKind;
use crate::transport::context::Context;

impl Repair {
    /// Counts cells of `sender` that may be part of a missing blob: a transfer, or originals while that
    /// sender may hold a requested gap of its own stream. New orphans show that those are later blobs.
    pub fn count_data_step(
        &self,
        (sender, kind): (DeviceId, MessageKind),
        has_new_orphans: bool,
        history: &mut History,
        context: &mut Context,
    ) -> StorageResult {
        let mut is_step = kind == MessageKind::Transfer;
        if kind == MessageKind::Original && !has_new_orphans && self.is_reported() {
            let gaps = history.list_gaps(&mut context.database)?.get(&sender);
            is_step = gaps
                .and_then(|gaps| gaps.ranges.first())
                .is_some_and(|gap| {
                    let requests = self.stored.peers.values().flat_map(|peer| &peer.request);
                    let mut ranges = requests.flat_map(|request| &request.ranges);
                    ranges.any(|range| range.get_last_id() == gap.get_last_id())
                        && self.may_hold(sender, &[*gap])
                });
        }
        context.counters.repair_steps += u64::from(is_step);
        Ok(())
    }

    /// Counts a new minimum of the missing blobs or the silent members. A mere decrease is no step, since
    /// new blobs that arrive out of order raise and lower both.
    pub fn count_state_step(&mut self, state: &SyncState, context: &mut Context) {
        match state {
            SyncState::Draining => {}
            SyncState::Waiting {
                missing,
                silent_members,
            } => {
                // Zero means unknown, so the first known number is a step.
                let counts = [missing.wrapping_sub(1), silent_members.len() as u64];
                let minimums = self.minimum_wait_counts.get_or_insert(counts);
                for (minimum, count) in minimums.iter_mut().zip(counts) {
                    context.counters.repair_steps += u64::from(count < *minimum);
                    *minimum = count.min(*minimum);
                }
            }
            _ => self.minimum_wait_counts = None,
        }
    }
}
