//! The durations of the node's disk operations and rounds, and their recent percentiles.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use sorrel_relay::{DurationHistogram, RecentLatencies, WriteTimings};
use sorrel_store::{FileKind, IoEvent, IoObserver};

use super::stages::StageTimings;

/// The percentiles cover between one and two of these.
const WINDOW: Duration = Duration::from_secs(10);

/// Totals since the process started.
#[derive(Debug, Clone, Default)]
pub struct Timings {
    pub log_syncs: DurationHistogram,
    pub other_syncs: DurationHistogram,
    /// Reads that were allowed to wait for the disk.
    pub reads: DurationHistogram,
    pub rounds: DurationHistogram,
    /// As of the last sample of the thread's CPU time.
    pub stages: StageTimings,
    /// The threads that currently take work from the rounds.
    pub link_thread_count: u8,
}

/// Clones share the totals.
#[derive(Debug, Clone, Default)]
pub struct SharedTimings(Arc<Mutex<Timings>>);

/// Subtracts earlier totals from the current ones.
#[derive(Default)]
pub struct LatencyWindow {
    /// The older one first.
    snapshots: [(Timings, WriteTimings); 2],
    next_snapshot_at: Duration,
}

impl SharedTimings {
    pub fn lock_timings(&self) -> MutexGuard<'_, Timings> {
        self.0.lock().expect("recording a duration does not panic")
    }

    pub fn create_io_observer(&self) -> IoObserver {
        let shared = self.clone();
        Box::new(move |kind, event| match (kind, event) {
            (FileKind::Log, IoEvent::Sync(duration)) => {
                shared.lock_timings().log_syncs.record_duration(duration)
            }
            (_, IoEvent::Sync(duration)) => {
                shared.lock_timings().other_syncs.record_duration(duration)
            }
            (_, IoEvent::Read(duration)) => shared.lock_timings().reads.record_duration(duration),
            (_, IoEvent::Write(..)) => {}
        })
    }
}

impl LatencyWindow {
    pub fn compute_latencies(
        &mut self,
        now: Duration,
        timings: &Timings,
        writes: &WriteTimings,
    ) -> RecentLatencies {
        if now >= self.next_snapshot_at {
            self.next_snapshot_at = now + WINDOW;
            self.snapshots[0] = (timings.clone(), writes.clone());
            self.snapshots.swap(0, 1);
        }
        let (earlier, earlier_writes) = &self.snapshots[0];
        let empty = DurationHistogram::default();
        let votes = writes.votes.iter().filter_map(|(node_id, votes)| {
            let earlier = earlier_writes.votes.get(node_id).unwrap_or(&empty);
            Some((*node_id, votes.compute_p99_us(earlier)?))
        });
        RecentLatencies {
            fsync_p99_us: timings.log_syncs.compute_p99_us(&earlier.log_syncs),
            read_p99_us: timings.reads.compute_p99_us(&earlier.reads),
            round_p99_us: timings.rounds.compute_p99_us(&earlier.rounds),
            quorum_p99_us: writes.quorums.compute_p99_us(&earlier_writes.quorums),
            vote_p99_us: Vec::from_iter(votes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_slow_log_syncs_for_two_windows() {
        let (shared, mut window) = (SharedTimings::default(), LatencyWindow::default());
        let mut compute_p99_us = |now| {
            let timings = shared.lock_timings();
            (window.compute_latencies(now, &timings, &WriteTimings::default())).fsync_p99_us
        };
        let observer = shared.create_io_observer();
        let record_sync = |kind, ms| observer(kind, IoEvent::Sync(Duration::from_millis(ms)));
        assert_eq!(compute_p99_us(Duration::ZERO), None);
        record_sync(FileKind::Log, 40);
        record_sync(FileKind::Run, 900);
        assert_eq!(compute_p99_us(WINDOW), Some(50_000));
        record_sync(FileKind::Log, 1);
        assert_eq!(compute_p99_us(WINDOW * 2), Some(1_000));
        assert_eq!(compute_p99_us(WINDOW * 3), None);
    }
}
