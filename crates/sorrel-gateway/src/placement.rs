//! Decides which worker serves a connection.
//!
//! Each worker that has traffic pays for its own ticks and sends its own packets to every node. So
//! connections fill the first worker, and reach the next only when that one is busy
//! (`journal/decisions/one-tick.md`).

use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A worker takes connections while its load is below this, so that it has room for bursts.
const ACCEPTING_LOAD_PERCENT: u32 = 50;

/// A worker above this load moves connections to one that accepts them.
const SHEDDING_LOAD_PERCENT: u32 = 75;

/// Bounds the connections that share one worker's memory limits, and that a rise in load can move.
const ACCEPTING_CONNECTION_COUNT: usize = 131_072;

/// With [`SMOOTHING_DIVISOR`], the load follows a change in about half a second.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SMOOTHING_DIVISOR: u32 = 4;

/// Per sample, one in this many connections may move, up to a maximum. Each move costs the nodes a
/// new subscription.
const MOVED_SHARE_DIVISOR: usize = 16;
const MAX_MOVES_PER_SAMPLE: usize = 100;

/// What each worker publishes for the others.
pub(crate) struct WorkerLoads(Box<[WorkerLoad]>);

#[derive(Default)]
struct WorkerLoad {
    /// The share of time in which it served established connections.
    load_percent: AtomicU32,
    connection_count: AtomicUsize,
    /// An idle worker publishes a sample each second.
    sample_count: AtomicU64,
}

/// One worker's samples of its own load.
pub(crate) struct LoadSampler {
    worker_index: usize,
    sampled_at: Instant,
    serving_duration: Duration,
    move_budget: usize,
}

impl WorkerLoads {
    pub fn new(worker_count: usize) -> Self {
        Self((0..worker_count).map(|_| WorkerLoad::default()).collect())
    }

    /// Returns the index of the worker for a new connection.
    pub fn select_worker(&self) -> usize {
        let get_load = |index: &usize| self.0[*index].load_percent.load(Relaxed);
        let get_count = |index: &usize| self.0[*index].connection_count.load(Relaxed);
        let indexes = 0..self.0.len();
        (self.find_accepting_worker())
            .or_else(|| {
                let has_room = |index: &usize| get_load(index) < SHEDDING_LOAD_PERCENT;
                indexes.min_by_key(|index| (!has_room(index), get_count(index)))
            })
            .expect("a gateway has a worker")
    }

    /// Returns for each worker a counter that rises while it runs.
    pub fn list_sample_counts(&self) -> Vec<u64> {
        Vec::from_iter(
            self.0
                .iter()
                .map(|worker| worker.sample_count.load(Relaxed)),
        )
    }

    fn find_accepting_worker(&self) -> Option<usize> {
        self.0.iter().position(|worker| {
            worker.load_percent.load(Relaxed) < ACCEPTING_LOAD_PERCENT
                && worker.connection_count.load(Relaxed) < ACCEPTING_CONNECTION_COUNT
        })
    }
}

impl LoadSampler {
    pub fn new(worker_index: usize, now: Instant) -> Self {
        Self {
            worker_index,
            sampled_at: now,
            serving_duration: Duration::ZERO,
            move_budget: 0,
        }
    }

    /// Publishes a sample if one is due. `serving_duration` is the total since the worker started.
    pub fn record_sample(
        &mut self,
        loads: &WorkerLoads,
        serving_duration: Duration,
        connection_count: usize,
        now: Instant,
    ) {
        let elapsed = now - self.sampled_at;
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        let busy_duration = serving_duration.saturating_sub(self.serving_duration);
        (self.sampled_at, self.serving_duration) = (now, serving_duration);
        let sample_percent = (100.0 * busy_duration.div_duration_f64(elapsed).min(1.0)) as u32;
        let own = &loads.0[self.worker_index];
        let previous_percent = own.load_percent.load(Relaxed);
        let load_percent =
            (previous_percent * (SMOOTHING_DIVISOR - 1) + sample_percent) / SMOOTHING_DIVISOR;
        own.load_percent.store(load_percent, Relaxed);
        own.sample_count.fetch_add(1, Relaxed);
        own.connection_count.store(connection_count, Relaxed);
        // The last sample counts too, or moves would go on after they have had their effect.
        let is_shedding = load_percent.min(sample_percent) > SHEDDING_LOAD_PERCENT;
        self.move_budget = match is_shedding && connection_count > 1 {
            true => (connection_count.div_ceil(MOVED_SHARE_DIVISOR)).min(MAX_MOVES_PER_SAMPLE),
            false => 0,
        };
    }

    /// Returns whether [`Self::take_move`] may succeed.
    pub fn is_shedding(&self) -> bool {
        self.move_budget > 0
    }

    /// Returns the index of the worker that one connection should move to now, if there is one.
    pub fn take_move(&mut self, loads: &WorkerLoads) -> Option<usize> {
        self.move_budget = self.move_budget.checked_sub(1)?;
        loads.find_accepting_worker()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Publishes `sample_count` samples of `load_percent` for one worker.
    fn sample_load(
        loads: &WorkerLoads,
        worker_index: usize,
        load_percent: u32,
        connection_count: usize,
        sample_count: u32,
    ) -> LoadSampler {
        let start = Instant::now();
        let mut sampler = LoadSampler::new(worker_index, start);
        for index in 1..=sample_count {
            let elapsed = SAMPLE_INTERVAL * index;
            let serving_duration = elapsed * load_percent / 100;
            sampler.record_sample(loads, serving_duration, connection_count, start + elapsed);
        }
        sampler
    }

    fn list_moves(mut sampler: LoadSampler, loads: &WorkerLoads) -> Vec<usize> {
        std::iter::from_fn(|| sampler.take_move(loads)).collect()
    }

    #[test]
    fn uses_the_next_worker_only_when_the_previous_is_busy_or_full() {
        let loads = WorkerLoads::new(3);
        sample_load(&loads, 0, 45, 1_000, 20);
        assert_eq!(loads.select_worker(), 0);
        sample_load(&loads, 0, 60, 1_000, 20);
        assert_eq!(loads.select_worker(), 1);
        sample_load(&loads, 1, 5, ACCEPTING_CONNECTION_COUNT, 20);
        assert_eq!(loads.select_worker(), 2);
        sample_load(&loads, 2, 100, 10, 20);
        assert_eq!(loads.select_worker(), 0);
    }

    #[test]
    fn moves_a_bounded_number_of_connections_under_sustained_load_only() {
        for (load_percent, connection_count, sample_count, expected_count) in [
            (100, 160, 20, 10),
            (100, 100_000, 20, MAX_MOVES_PER_SAMPLE),
            (100, 1, 20, 0),
            (100, 160, 2, 0),
            (70, 160, 20, 0),
        ] {
            let loads = WorkerLoads::new(2);
            let sampler = sample_load(&loads, 0, load_percent, connection_count, sample_count);
            assert_eq!(list_moves(sampler, &loads), vec![1; expected_count]);
        }
    }

    #[test]
    fn moves_nothing_while_every_worker_is_busy() {
        let loads = WorkerLoads::new(2);
        sample_load(&loads, 1, 60, 160, 20);
        let sampler = sample_load(&loads, 0, 100, 160, 20);
        assert!(list_moves(sampler, &loads).is_empty());
    }
}
