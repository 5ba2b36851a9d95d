//! The few nodes that coordinate a gateway's writes.
//!
//! A gateway that spreads writes over many nodes sends each in a message of its own. So the nodes
//! divide a ring into equal arcs, each gateway covers an interval of it, its *aperture*, and a
//! channel selects a point in that interval. The apertures start at equal distances and span a whole
//! number of those distances, so every point is covered equally often and every node gets the same
//! load (`journal/decisions/pods.md`).
//!
//! A few gateways have wide apertures. While its load is low, a worker uses only the first nodes of it.

use std::time::{Duration, Instant};

use crate::config::Aperture;

/// Up to this many nodes, batches are large enough without an aperture.
const MAX_UNDIVIDED_NODE_COUNT: usize = 5;

/// Above this rate per coordinator, a worker uses twice as many. It takes about a quarter of a node's thread.
const MAX_WRITES_PER_S: f64 = 8_000.0;

/// The width is halved after this many intervals in which half of it would have been half loaded.
const NARROWING_INTERVAL_COUNT: u32 = 120;
const INTERVAL: Duration = Duration::from_millis(500);

/// The number of nodes that coordinate a worker's writes now. Each change makes half the channels cold.
pub(super) struct ActiveWidth {
    width: usize,
    min_width: usize,
    interval_started_at: Option<Instant>,
    pub write_count: usize,
    /// A node has reported an overload in this interval.
    pub has_overload: bool,
    low_interval_count: u32,
}

impl ActiveWidth {
    pub fn new(aperture: Aperture) -> Self {
        // The default only evens out the load of many gateways. A higher one is meant to spread writes.
        let min_width = match aperture.width > Aperture::default().width {
            true => aperture.width.get() as usize,
            false => 1,
        };
        Self {
            width: min_width,
            min_width,
            interval_started_at: None,
            write_count: 0,
            has_overload: false,
            low_interval_count: 0,
        }
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn handle_tick(&mut self, node_count: usize, now: Instant) {
        let elapsed = now - *self.interval_started_at.get_or_insert(now);
        if elapsed < INTERVAL {
            return;
        }
        self.interval_started_at = Some(now);
        let writes_per_s = std::mem::take(&mut self.write_count) as f64 / elapsed.as_secs_f64();
        let load = writes_per_s / self.width as f64 / MAX_WRITES_PER_S;
        let is_high = std::mem::take(&mut self.has_overload) || load > 1.0;
        self.low_interval_count = if is_high || load > 0.25 {
            0
        } else {
            self.low_interval_count + 1
        };
        if is_high && self.width < node_count {
            self.width *= 2;
        } else if self.low_interval_count == NARROWING_INTERVAL_COUNT {
            (self.width, self.low_interval_count) = ((self.width / 2).max(self.min_width), 0);
        }
    }
}

impl Aperture {
    /// Like [`Self::select_index`], but among the first `width` nodes of the aperture.
    ///
    /// It ignores `width` if the configuration knows only one gateway, since any number may share that
    /// configuration, and if the aperture is not wider.
    pub(super) fn select_active_index(&self, hash: u32, node_count: usize, width: usize) -> usize {
        let index = self.select_index(hash, node_count);
        let gateway_count = self.gateway_count.get() as usize;
        if gateway_count == 1
            || node_count <= MAX_UNDIVIDED_NODE_COUNT
            || gateway_count * width >= node_count
        {
            return index;
        }
        let first_index = self.gateway_index as usize * node_count / gateway_count;
        (first_index + (index + node_count - first_index) % node_count % width) % node_count
    }

    /// Returns the index of the node that coordinates the channel with `hash`.
    ///
    /// If the aperture is the whole ring, all gateways return the same index, so a channel stays
    /// cached when its device changes gateways.
    pub(super) fn select_index(&self, hash: u32, node_count: usize) -> usize {
        let gateway_count = u128::from(self.gateway_count.get());
        let ring_nodes = node_count as u128;
        let step_count = (u128::from(self.width.get()) * gateway_count).div_ceil(ring_nodes);
        if step_count >= gateway_count || node_count <= MAX_UNDIVIDED_NODE_COUNT {
            return hash as usize % node_count;
        }
        // In units of 2^-32 of the distance between two apertures.
        let point = (u128::from(self.gateway_index) << 32) + u128::from(hash) * step_count;
        (point * ring_nodes / (gateway_count << 32) % ring_nodes) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const HASH_COUNT: u32 = 1 << 10;

    /// The largest prime below `2^32 / HASH_COUNT`.
    const HASH_STEP: u32 = 4_194_301;

    fn list_indexes(gateway_index: u32, gateway_count: u32, node_count: usize) -> Vec<usize> {
        let aperture = Aperture {
            gateway_index,
            gateway_count: gateway_count.try_into().unwrap(),
            ..Aperture::default()
        };
        let hashes = (0..HASH_COUNT).map(|index| index * HASH_STEP);
        (hashes.map(|hash| aperture.select_index(hash, node_count))).collect()
    }

    #[test]
    fn loads_every_node_equally() {
        for (gateway_count, node_count) in [(2, 30), (7, 30), (31, 31), (130, 30), (1_000, 47)] {
            let mut write_counts = vec![0; node_count];
            for gateway_index in 0..gateway_count {
                for index in list_indexes(gateway_index, gateway_count, node_count) {
                    write_counts[index] += 1;
                }
            }
            let mean = f64::from(gateway_count * HASH_COUNT) / node_count as f64;
            let is_even = |count: &u32| (f64::from(*count) / mean - 1.0).abs() < 0.02;
            assert!(write_counts.iter().all(is_even), "{write_counts:?}");
        }
    }

    #[test]
    fn uses_few_nodes_when_there_are_many_gateways() {
        for gateway_index in 0..130 {
            let indexes = BTreeSet::from_iter(list_indexes(gateway_index, 130, 30));
            assert!((2..=4).contains(&indexes.len()), "{indexes:?}");
        }
    }

    #[test]
    fn doubling_the_active_width_keeps_the_channels_of_the_earlier_nodes() {
        let aperture = Aperture {
            gateway_index: 3,
            gateway_count: 4.try_into().unwrap(),
            ..Aperture::default()
        };
        let [narrow, wide, full] = [2, 4, 8].map(|width| {
            Vec::from_iter(
                (0..HASH_COUNT)
                    .map(|index| aperture.select_active_index(index * HASH_STEP, 30, width)),
            )
        });
        assert!(BTreeSet::from_iter(&narrow).into_iter().eq(&[22, 23]));
        assert!(BTreeSet::from_iter(&wide).into_iter().eq(&[22, 23, 24, 25]));
        assert!((narrow.iter().zip(&wide)).all(|(before, after)| before == after || *after > 23));
        assert_eq!(full, list_indexes(3, 4, 30));
    }

    #[test]
    fn widens_at_once_and_narrows_slowly() {
        let (mut active, mut now) = (ActiveWidth::new(Aperture::default()), Instant::now());
        active.handle_tick(30, now);
        let mut run_intervals = |interval_count, writes_per_s: usize, has_overload| {
            for _ in 0..interval_count {
                (active.write_count, active.has_overload) = (writes_per_s / 2, has_overload);
                now += INTERVAL;
                active.handle_tick(30, now);
            }
            active.get_width()
        };
        assert_eq!(run_intervals(10, 7_000, false), 1);
        assert_eq!(run_intervals(3, 40_000, false), 8);
        assert_eq!(run_intervals(500, 18_000, false), 8);
        assert_eq!(run_intervals(10, 100, true), 32);
        assert_eq!(run_intervals(130, 100, false), 16);
        assert_eq!(run_intervals(500, 100, false), 1);
    }

    #[test]
    fn selects_the_same_node_on_every_gateway_of_a_small_cluster() {
        assert_eq!(list_indexes(0, 8, 5), list_indexes(3, 8, 5));
        assert_eq!(BTreeSet::from_iter(list_indexes(0, 1, 30)).len(), 30);
    }
}
