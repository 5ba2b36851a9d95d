//! How long a write waits before it is sent to a second node.
//!
//! A hedge helps only if the first node would not answer. Under overload it does answer, but late, and
//! each hedge adds a cold channel and three duplicate appends. So the delays grow with the latency of
//! the answers that first nodes give (`journal/decisions/gateway-saturation.md`).

use std::time::Duration;

use sorrel_wire::frame::NodeId;

use crate::config::Timeouts;

/// Of the peak latency.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// The delays in multiples of the peak latency.
const SLOW_FACTOR: f64 = 2.0;
const SILENT_FACTOR: f64 = 0.5;

#[derive(Default)]
pub(crate) struct HedgeDelay {
    peak_latency: Duration,
    peak_node_id: Option<NodeId>,
    /// That of the other nodes.
    second_peak_latency: Duration,
}

impl HedgeDelay {
    /// Records the latency of a write that its first node has answered.
    pub fn record_response(&mut self, node_id: NodeId, latency: Duration) {
        if self.peak_node_id != Some(node_id) {
            let lower_latency = self.peak_latency.min(latency);
            self.second_peak_latency = self.second_peak_latency.max(lower_latency);
        }
        if latency > self.peak_latency {
            (self.peak_latency, self.peak_node_id) = (latency, Some(node_id));
        }
    }

    pub fn decay_peak(&mut self, elapsed: Duration) {
        let factor = 0.5_f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.peak_latency = self.peak_latency.mul_f64(factor);
        self.second_peak_latency = self.second_peak_latency.mul_f64(factor);
    }

    /// Returns the delay for a node that answers pings. A hedge still has half of `timeouts.write`.
    ///
    /// A node that `is_lagging` behind its peers must not delay the hedges of its own writes.
    pub fn get_slow_delay(
        &self,
        timeouts: &Timeouts,
        network_delay: Duration,
        is_lagging: impl FnOnce(NodeId) -> bool,
    ) -> Duration {
        let peak_latency = match self.peak_node_id.is_some_and(is_lagging) {
            true => self.second_peak_latency,
            false => self.peak_latency,
        };
        let adaptive_delay = peak_latency.mul_f64(SLOW_FACTOR).min(timeouts.write / 2);
        adaptive_delay.max(timeouts.hedge + network_delay)
    }

    /// Returns the least silence of a suspected node. The writes that a false alarm repeats are
    /// proportional to their latency.
    pub fn get_silent_delay(&self) -> Duration {
        self.peak_latency.mul_f64(SILENT_FACTOR)
    }
}
