//! The CPU of a node. Its work takes virtual time only while the node is slowed down.

use std::time::Duration;

use sorrel_relay::Counters;

/// A round takes no further input after this time.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(20);

/// The time of each kind of work at full speed.
const ROUND_NS: u64 = 2_000;
const MESSAGE_NS: u64 = 2_000;
const CELL_NS: u64 = 1_500;
const PULL_STEP_NS: u64 = 4_000;
const INDEX_ENTRY_NS: u64 = 250;

#[derive(Default)]
pub(super) struct CpuBudget {
    /// The factor on the time of all work. With 0, none takes time.
    pub slowdown: u32,
    /// When the last round ends.
    pub busy_until: Duration,
    /// The work before the current round.
    previous_work_ns: u64,
    arrival_count: u64,
}

impl CpuBudget {
    pub fn start_round(&mut self, counters: &Counters) {
        (self.previous_work_ns, self.arrival_count) = (estimate_work_ns(counters), 0);
    }

    /// Returns whether the round has time for another arrival, and counts it.
    pub fn admit_arrival(&mut self, counters: &Counters) -> bool {
        let has_time = self.arrival_count == 0 || self.measure_round(counters) < MAX_ROUND_DURATION;
        self.arrival_count += u64::from(has_time);
        has_time
    }

    pub fn finish_round(&mut self, now: Duration, counters: &Counters) {
        self.busy_until = now + self.measure_round(counters);
    }

    fn measure_round(&self, counters: &Counters) -> Duration {
        let work_ns = estimate_work_ns(counters) - self.previous_work_ns;
        Duration::from_nanos(ROUND_NS + MESSAGE_NS * self.arrival_count + work_ns) * self.slowdown
    }
}

fn estimate_work_ns(counters: &Counters) -> u64 {
    let cell_count = counters.inserted_cells
        + counters.duplicate_cells
        + counters.removed_cells
        + counters.pushed_cells;
    MESSAGE_NS * counters.peer_messages
        + CELL_NS * cell_count
        + PULL_STEP_NS * counters.comparisons
        + INDEX_ENTRY_NS * counters.listed_cells
}
