//! Aggregates for Prometheus. No label or value depends on an address, channel or tag.

use std::f64::consts::SQRT_2;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::admission_rate::{AnswerCounts, Congestion};

/// A counter with a `reason` label.
#[derive(Default)]
pub struct ReasonCounter(Family<[(&'static str, &'static str); 1], Counter>);

/// Counts the first answers to one kind of request, for admission control.
#[derive(Default)]
pub struct AnswerCounter {
    answered: Counter,
    congested: Counter,
    severe: Counter,
}

/// The help texts in [`Self::build_registry`] describe the fields.
#[expect(missing_docs)]
pub struct Metrics {
    pub connections: Gauge,
    pub connection_limit: Gauge,
    pub accepted_connections: Counter,
    pub old_token_connections: Counter,
    pub rejected_connections: ReasonCounter,
    pub abandoned_connections: Counter,
    pub closed_connections: ReasonCounter,
    pub moved_connections: Counter,
    pub admission_rate: Gauge,
    pub writes: Counter,
    pub failed_writes: Counter,
    pub refused_requests: ReasonCounter,
    pub paused_requests: Counter,
    pub redemptions: ReasonCounter,
    pub granted_credit_bytes: Counter,
    pub write_duration: Histogram,
    pub queue_duration: Histogram,
    pub dispatch_duration: Histogram,
    pub ping_duration: Histogram,
    pub round_duration: Histogram,
    pub tick_duration: Histogram,
    pub sleep_seconds: Counter<f64, AtomicU64>,
    pub write_retries: ReasonCounter,
    pub failures: ReasonCounter,
    pub subscriptions: Gauge,
    pub evacuated_subscriptions: Counter,
    pub rebalanced_subscriptions: Counter,
    pub redirects: Counter,
    pub pushes: Counter,
    pub queued_writes: Counter,
    pub paced_writes: Counter,
    pub low_volume_writes: AnswerCounter,
    pub subscribes: AnswerCounter,
    pub node_links: Gauge,
    pub unserved_shards: Gauge,
    pub unchecked_tokens: Gauge,
    pub unusable_relay_key: Gauge,
    pub failed_subscribes: Counter,
    pub isolated: Gauge,
    pub node_suspicions: Counter,
    pub slow_nodes: Counter,
    pub link_backlogs: Counter,
    pub notifier_links: Gauge,
    pub notifier_requests: Counter,
    pub failed_notifier_requests: Counter,
    pub wills: Counter,
    pub request_bytes: Gauge,
    pub output_bytes: Gauge,
    pub input_bytes: Gauge,
    pub evicted_partial_messages: Counter,
}

impl ReasonCounter {
    /// Exposes `reasons` from the start, so that an alert sees their first increase.
    fn with_reasons(reasons: &[&'static str]) -> Self {
        let counter = Self::default();
        for &reason in reasons {
            drop(counter.0.get_or_create(&[("reason", reason)]));
        }
        counter
    }

    pub fn increment(&self, reason: &'static str) {
        self.0.get_or_create(&[("reason", reason)]).inc();
    }
}

impl AnswerCounter {
    pub(crate) fn record_answer(&self, congestion: Congestion) {
        self.answered.inc();
        if congestion != Congestion::None {
            self.congested.inc();
        }
        if congestion == Congestion::Severe {
            self.severe.inc();
        }
    }

    pub(crate) fn get_counts(&self) -> AnswerCounts {
        AnswerCounts {
            answered_count: self.answered.get(),
            congested_count: self.congested.get(),
            severe_count: self.severe.get(),
        }
    }

    fn register(&self, kind: &str, registry: &mut Registry) {
        let help = "Requests of this kind that got their first answer";
        registry.register(format!("answered_{kind}"), help, self.answered.clone());
        let help = "Answers to them that came late or reported overload";
        registry.register(format!("congested_{kind}"), help, self.congested.clone());
    }
}

impl Default for Metrics {
    fn default() -> Self {
        Self::new()
    }
}

impl Metrics {
    /// Returns whether a device's connection would be useless.
    pub(crate) fn is_isolated(&self) -> bool {
        self.node_links.get() == 0 || self.unchecked_tokens.get() != 0 || self.isolated.get() != 0
    }

    /// Creates metrics that are all zero.
    pub fn new() -> Self {
        Self {
            connections: Gauge::default(),
            connection_limit: Gauge::default(),
            accepted_connections: Counter::default(),
            old_token_connections: Counter::default(),
            rejected_connections: ReasonCounter::with_reasons(&["address_limit"]),
            abandoned_connections: Counter::default(),
            closed_connections: ReasonCounter::default(),
            moved_connections: Counter::default(),
            admission_rate: Gauge::default(),
            writes: Counter::default(),
            failed_writes: Counter::default(),
            refused_requests: ReasonCounter::with_reasons(&[
                "address_limit",
                "no_credit",
                "peak_rate",
            ]),
            paused_requests: Counter::default(),
            redemptions: ReasonCounter::with_reasons(&[
                "granted",
                "spent",
                "rejected",
                "unavailable",
            ]),
            granted_credit_bytes: Counter::default(),
            write_duration: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            queue_duration: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            dispatch_duration: Histogram::new(exponential_buckets(0.001, SQRT_2, 22)),
            ping_duration: Histogram::new(exponential_buckets(0.000_5, SQRT_2, 20)),
            round_duration: Histogram::new(exponential_buckets(0.000_125, 2.0, 12)),
            tick_duration: Histogram::new(exponential_buckets(0.000_125, 2.0, 12)),
            sleep_seconds: Counter::default(),
            write_retries: ReasonCounter::default(),
            failures: ReasonCounter::with_reasons(&["unavailable", "overloaded"]),
            subscriptions: Gauge::default(),
            evacuated_subscriptions: Counter::default(),
            rebalanced_subscriptions: Counter::default(),
            redirects: Counter::default(),
            pushes: Counter::default(),
            queued_writes: Counter::default(),
            paced_writes: Counter::default(),
            low_volume_writes: AnswerCounter::default(),
            subscribes: AnswerCounter::default(),
            node_links: Gauge::default(),
            unserved_shards: Gauge::default(),
            unchecked_tokens: Gauge::default(),
            unusable_relay_key: Gauge::default(),
            failed_subscribes: Counter::default(),
            isolated: Gauge::default(),
            node_suspicions: Counter::default(),
            slow_nodes: Counter::default(),
            link_backlogs: Counter::default(),
            notifier_links: Gauge::default(),
            notifier_requests: Counter::default(),
            failed_notifier_requests: Counter::default(),
            wills: Counter::default(),
            request_bytes: Gauge::default(),
            output_bytes: Gauge::default(),
            input_bytes: Gauge::default(),
            evicted_partial_messages: Counter::default(),
        }
    }

    /// Returns a registry that shares these metrics.
    pub fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("sorrel_gateway");
        macro_rules! register {
            ($($name:ident $(.$inner:tt)?: $help:literal,)*) => {
                $(registry.register(stringify!($name), $help, self.$name $(.$inner)?.clone());)*
            };
        }
        register! {
            connections: "Open device connections",
            connection_limit: "Most device connections that may be open",
            accepted_connections: "Device connections that completed the handshake",
            rejected_connections.0: "Device connections that did not",
            abandoned_connections: "Device connections that their peer closed while they waited for admission",
            old_token_connections: "Accepted connections whose access token is being replaced",
            closed_connections.0: "Accepted device connections that ended",
            moved_connections: "Connections that left a busy worker thread for another",
            admission_rate: "New connections per second that the gateway admits now",
            writes: "Write requests from devices",
            failed_writes: "Those that ended with a failure",
            refused_requests.0: "Requests that exceeded a budget of their client, and were not forwarded",
            redemptions.0: "Redemptions of a range of a credit token, by their result",
            granted_credit_bytes: "Bytes of the granted ranges",
            paused_requests: "Requests after which reading paused, for the peak rate of their address",
            write_retries.0: "Writes that were sent to a further node",
            failures.0: "Writes and subscriptions that ended with a failure",
            subscriptions: "Open subscriptions",
            evacuated_subscriptions: "Subscriptions that left a silent or lost node",
            rebalanced_subscriptions: "Subscriptions that ended to move back to a node that returned",
            redirects: "Subscription redirects from nodes",
            pushes: "Pushes forwarded to devices",
            queued_writes: "Writes that waited because the nodes were overloaded",
            paced_writes: "Writes of heavy senders that waited so as not to delay the others",
            node_links: "Open node links, one per node and worker thread",
            unserved_shards: "1 while the nodes of the gateway's pod cannot serve some mailboxes",
            unchecked_tokens: "1 until a node has reported which access tokens are revoked",
            unusable_relay_key: "1 until a node has accepted the relay key, and while the nodes reject it",
            failed_subscribes: "Subscriptions that failed before their first push",
            isolated: "1 while no node that the gateway reaches can serve a mailbox",
            node_suspicions: "Times that a node link went silent",
            slow_nodes: "Times that a node was avoided for its round trip",
            link_backlogs: "Times that a node fell behind in reading a link, so that unread writes were limited",
            notifier_links: "Open links to the notifier, one per worker thread",
            notifier_requests: "Requests for the notifier, wills included",
            failed_notifier_requests: "Those of devices that ended as unavailable",
            wills: "Connections that ended with a will, which wakes their device",
            request_bytes: "Memory held by unanswered writes",
            output_bytes: "Memory held by unsent output to devices",
            input_bytes: "Most memory that incomplete messages from devices may hold",
            sleep_seconds: "Time that the worker threads have slept for the rest of a tick",
            evicted_partial_messages: "Connections that were closed because that reached its limit",
        }
        self.low_volume_writes
            .register("light_writes", &mut registry);
        self.subscribes.register("subscribes", &mut registry);
        macro_rules! register_durations {
            ($($name:ident: $help:literal,)*) => {
                $(registry.register(concat!(stringify!($name), "_seconds"), $help, self.$name.clone());)*
            };
        }
        register_durations! {
            write_duration: "Time from a write's arrival to its answer",
            queue_duration: "Time from the arrival of a write that waited for a window to its dispatch",
            dispatch_duration: "Time from a write's dispatch to a node's response",
            ping_duration: "Round trip of a ping to a node",
            round_duration: "Time that a worker thread takes for the input of one poll",
            tick_duration: "Time from a poll with input to the next. An input waits about half of it",
        }
        registry
    }
}
