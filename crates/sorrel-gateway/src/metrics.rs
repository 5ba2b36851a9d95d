//! Aggregates for Prometheus. No label or value depends on an address, channel or tag.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// A counter with a `reason` label.
#[derive(Default)]
pub(crate) struct ReasonCounter(Family<[(&'static str, &'static str); 1], Counter>);

/// The help texts in [`Self::build_registry`] describe the fields.
pub(crate) struct Metrics {
    pub connections: Gauge,
    pub accepted_connections: Counter,
    pub rejected_connections: ReasonCounter,
    pub closed_connections: ReasonCounter,
    pub admission_rate: Gauge,
    pub writes: Counter,
    pub write_duration: Histogram,
    pub write_retries: ReasonCounter,
    pub failures: ReasonCounter,
    pub subscriptions: Gauge,
    pub redirects: Counter,
    pub pushes: Counter,
    pub answered_requests: Counter,
    pub congested_requests: Counter,
    pub node_links: Gauge,
    pub node_suspicions: Counter,
    pub request_bytes: Gauge,
    pub output_bytes: Gauge,
}

impl ReasonCounter {
    pub fn increment(&self, reason: &'static str) {
        self.0.get_or_create(&[("reason", reason)]).inc();
    }
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            connections: Gauge::default(),
            accepted_connections: Counter::default(),
            rejected_connections: ReasonCounter::default(),
            closed_connections: ReasonCounter::default(),
            admission_rate: Gauge::default(),
            writes: Counter::default(),
            write_duration: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            write_retries: ReasonCounter::default(),
            failures: ReasonCounter::default(),
            subscriptions: Gauge::default(),
            redirects: Counter::default(),
            pushes: Counter::default(),
            answered_requests: Counter::default(),
            congested_requests: Counter::default(),
            node_links: Gauge::default(),
            node_suspicions: Counter::default(),
            request_bytes: Gauge::default(),
            output_bytes: Gauge::default(),
        }
    }

    pub fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("sorrel_gateway");
        macro_rules! register {
            ($($name:ident $(.$inner:tt)?: $help:literal,)*) => {
                $(registry.register(stringify!($name), $help, self.$name $(.$inner)?.clone());)*
            };
        }
        register! {
            connections: "Open device connections",
            accepted_connections: "Device connections that completed the handshake",
            rejected_connections.0: "Device connections that did not",
            closed_connections.0: "Accepted device connections that ended",
            admission_rate: "New connections per second that the gateway admits now",
            writes: "Write requests from devices",
            write_retries.0: "Writes that were sent to a further node",
            failures.0: "Writes and subscriptions that ended with a failure",
            subscriptions: "Open subscriptions",
            redirects: "Subscription redirects from nodes",
            pushes: "Pushes forwarded to devices",
            answered_requests: "Writes and subscriptions that got their first answer",
            congested_requests: "Answers that came late or reported overload",
            node_links: "Open node links, one per node and worker thread",
            node_suspicions: "Times that a node link went silent",
            request_bytes: "Memory held by unanswered writes",
            output_bytes: "Memory held by unsent output to devices",
        }
        registry.register(
            "write_duration_seconds",
            "Time from a write's arrival to its answer",
            self.write_duration.clone(),
        );
        registry
    }
}
