//! The answers of the health endpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sorrel_net::metrics::Health;

use crate::metrics::Metrics;
use crate::placement::WorkerLoads;

/// A worker that runs no timer for this long hangs.
const HANG_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct HealthState {
    pub is_stopping: AtomicBool,
    has_hung_worker: AtomicBool,
}

impl HealthState {
    pub fn get_health(&self, metrics: &Metrics, has_token: bool) -> Health {
        let is_live = !self.has_hung_worker.load(Relaxed);
        let is_serving =
            has_token && !metrics.is_isolated() && metrics.unusable_relay_key.get() == 0;
        let is_ready = is_live && is_serving && !self.is_stopping.load(Relaxed);
        Health {
            is_live,
            ..Health::from_readiness(is_ready)
        }
    }

    /// Runs until it is dropped.
    pub async fn watch_workers(self: Arc<Self>, loads: Arc<WorkerLoads>) {
        loop {
            let previous_counts = loads.list_sample_counts();
            // In steps, so that a pause of the whole process counts as one of them.
            for _ in 0..HANG_TIMEOUT.as_secs() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let mut counts = previous_counts.into_iter().zip(loads.list_sample_counts());
            (self.has_hung_worker)
                .store(counts.any(|(previous, count)| previous == count), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::placement::LoadSampler;

    #[tokio::test(start_paused = true)]
    async fn is_live_without_a_node_but_not_with_a_hung_worker() {
        let (state, loads) = (Arc::<HealthState>::default(), Arc::new(WorkerLoads::new(1)));
        tokio::spawn(Arc::clone(&state).watch_workers(Arc::clone(&loads)));
        let (mut sampler, start) = (LoadSampler::new(0, Instant::now()), Instant::now());
        for time_s in 1..100 {
            sampler.record_sample(
                &loads,
                Duration::ZERO,
                0,
                start + Duration::from_secs(time_s),
            );
            tokio::time::sleep(Duration::from_secs(1)).await;
            let health = state.get_health(&Metrics::new(), true);
            assert!(health.is_live && !health.is_ready);
        }
        tokio::time::sleep(2 * HANG_TIMEOUT).await;
        assert!(!state.get_health(&Metrics::new(), true).is_live);
    }
}
