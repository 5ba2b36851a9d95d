//! The state that every simulated component shares.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use enum_map::EnumMap;
use rand::RngExt;
use sorrel_gateway::Metrics;
use sorrel_relay::map::{ClusterMap, MapChange};
use sorrel_relay::message::TunnelMessage;
use sorrel_relay::{GatewayEvent, GatewayRequest};
use sorrel_store::executor::TaskQueue;
use sorrel_wire::frame::NodeId;
use sorrel_workload::{SeededRng, derive_rng};

use super::decoder::RelayKeys;
use super::gateway::Route;
use super::network::{Address, Network, Packet};
use super::options::{ClusterOptions, FrameFilter, MessageFilter};
use super::schedule::FaultKind;
use super::violation::Violation;
use crate::engine::time::EventQueue;
use crate::engine::trace::Trace;

pub(super) struct World {
    pub options: ClusterOptions,
    /// The map that every node derives from its configuration file.
    pub initial_map: Arc<ClusterMap>,
    /// The newest map of the control plane, for the checks.
    pub committed_map: Arc<ClusterMap>,
    pub queue: EventQueue<Event>,
    pub rng: SeededRng,
    pub network: Network,
    pub message_filter: Option<MessageFilter>,
    pub frame_filter: Option<FrameFilter>,
    pub keys: RelayKeys,
    /// The sums of the gateways that follow the node list.
    pub gateway_metrics: Arc<Metrics>,
    pub trace: Trace,
    pub statistics: Statistics,
    /// The first broken promise.
    pub violation: Option<Violation>,
}

pub(super) enum Event {
    Packet {
        from: Address,
        to: Address,
        packet: Packet,
    },
    /// A node's proposal reaches the map service.
    Proposal(MapChange),
    /// A committed map reaches a node.
    Map(NodeId, Arc<ClusterMap>),
    /// A node's event loop runs.
    Wake(NodeId),
    /// A gateway's event loop runs.
    WakeGateway(Route),
    /// One step of a store task finishes.
    DiskStep(NodeId, TaskQueue),
    /// A supervisor restarts a node that has stopped by itself.
    Restart(NodeId),
    /// Gateways dial, and the timers of the map service and the oracle run.
    Tick,
    /// The synthetic clients ping their gateways.
    Keepalive,
    /// The random clients send their next request.
    Request,
}

/// What a run has exercised.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Virtual time since the start.
    pub duration: Duration,
    /// Distinct cells that were confirmed, or probed as stored.
    pub confirmed_cells: u64,
    /// Updates that were refused because of a limit.
    pub refused_updates: u64,
    /// Writes of synthetic clients that failed.
    pub failed_writes: u64,
    /// Subscriptions that reported `caught_up`.
    pub caught_up_subscriptions: u64,
    /// Those that had sealed their mailbox.
    pub final_drains: u64,
    /// Tokens in pushes.
    pub reported_tokens: u64,
    /// Writes that a seal refused.
    pub sealed_writes: u64,
    /// Claims and reads that returned a value.
    pub slot_values: u64,
    /// Answers that were checked against the disks as a power loss would leave them.
    pub audited_answers: u64,
    /// Moves and rejoins of one replica that finished.
    pub finished_joins: u64,
    /// Writes that entered a tunnel, counting each hop and attempt.
    pub forwarded_writes: u64,
    /// Those that were sent on a detour.
    pub detoured_writes: u64,
    /// Pushes that entered a tunnel.
    pub forwarded_pushes: u64,
    /// Writes that a gateway sent to a node while another one had not answered.
    pub hedged_writes: u64,
    /// Subscriptions that a gateway moved away from a silent or lost node.
    pub evacuated_subscriptions: u64,
    /// Subscriptions that a gateway moved back to a node that had returned.
    pub rebalanced_subscriptions: u64,
    /// Encoded size of all messages between nodes.
    pub peer_bytes: u64,
    /// Faults that a schedule injected.
    pub fault_counts: EnumMap<FaultKind, u64>,
    /// A digest of every packet and its time.
    pub trace_digest: u64,
}

impl World {
    pub fn new(options: ClusterOptions) -> Self {
        let initial_map = ClusterMap::from_config(&options.build_cluster_config());
        let initial_map = Arc::new(initial_map.expect("options describe a cluster"));
        Self {
            options,
            committed_map: Arc::clone(&initial_map),
            initial_map,
            queue: EventQueue::new(),
            rng: derive_rng(options.seed, "relay world", 0),
            network: Network::default(),
            message_filter: options.message_filter,
            frame_filter: options.frame_filter,
            keys: RelayKeys::new(),
            gateway_metrics: Arc::default(),
            trace: Trace::new(options.is_tracing),
            statistics: Statistics::default(),
            violation: None,
        }
    }

    pub fn get_now(&self) -> Duration {
        self.queue.get_now()
    }

    pub fn print_line(&self, line: fmt::Arguments) {
        self.trace.print_line(self.get_now(), line);
    }

    pub fn report_violation(&mut self, violation: Violation) {
        self.print_line(format_args!("VIOLATION {violation}"));
        self.violation.get_or_insert(violation);
    }

    /// Reports the violation in `result`, and then returns the default.
    pub fn unwrap_or_report<T: Default>(&mut self, result: Result<T, Violation>) -> T {
        (result.map_err(|violation| self.report_violation(violation))).unwrap_or_default()
    }

    /// Returns a duration whose logarithm is uniform, so that every scale of `range` occurs.
    pub fn draw_duration(&mut self, range: Range<Duration>) -> Duration {
        let ratio = range.end.div_duration_f64(range.start);
        range.start.mul_f64(ratio.powf(self.rng.random()))
    }
}

impl Statistics {
    pub(super) fn record_tunnel_message(&mut self, message: &TunnelMessage) {
        match message {
            TunnelMessage::Request {
                request: GatewayRequest::Write(..),
                is_detour,
                ..
            } => {
                self.forwarded_writes += 1;
                self.detoured_writes += u64::from(*is_detour);
            }
            TunnelMessage::Event {
                event: GatewayEvent::Push(..),
                ..
            } => self.forwarded_pushes += 1,
            _ => {}
        }
    }
}

impl std::ops::Add for Statistics {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            duration: self.duration + other.duration,
            confirmed_cells: self.confirmed_cells + other.confirmed_cells,
            refused_updates: self.refused_updates + other.refused_updates,
            failed_writes: self.failed_writes + other.failed_writes,
            caught_up_subscriptions: self.caught_up_subscriptions + other.caught_up_subscriptions,
            final_drains: self.final_drains + other.final_drains,
            reported_tokens: self.reported_tokens + other.reported_tokens,
            sealed_writes: self.sealed_writes + other.sealed_writes,
            slot_values: self.slot_values + other.slot_values,
            audited_answers: self.audited_answers + other.audited_answers,
            finished_joins: self.finished_joins + other.finished_joins,
            forwarded_writes: self.forwarded_writes + other.forwarded_writes,
            detoured_writes: self.detoured_writes + other.detoured_writes,
            forwarded_pushes: self.forwarded_pushes + other.forwarded_pushes,
            hedged_writes: self.hedged_writes + other.hedged_writes,
            evacuated_subscriptions: self.evacuated_subscriptions + other.evacuated_subscriptions,
            rebalanced_subscriptions: self.rebalanced_subscriptions
                + other.rebalanced_subscriptions,
            peer_bytes: self.peer_bytes + other.peer_bytes,
            fault_counts: (self.fault_counts).map(|kind, count| count + other.fault_counts[kind]),
            trace_digest: self.trace_digest ^ other.trace_digest,
        }
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "simulated_s={} faults={} confirmed_cells={} \
             refused_updates={} failed_writes={} caught_up_subscriptions={} final_drains={} \
             reported_tokens={} sealed_writes={} slot_values={} audited_answers={} \
             finished_joins={} forwarded_writes={} detoured_writes={} forwarded_pushes={} \
             hedged_writes={} evacuated_subscriptions={} rebalanced_subscriptions={} \
             trace_digest={:016x}",
            self.duration.as_secs(),
            self.fault_counts.values().sum::<u64>(),
            self.confirmed_cells,
            self.refused_updates,
            self.failed_writes,
            self.caught_up_subscriptions,
            self.final_drains,
            self.reported_tokens,
            self.sealed_writes,
            self.slot_values,
            self.audited_answers,
            self.finished_joins,
            self.forwarded_writes,
            self.detoured_writes,
            self.forwarded_pushes,
            self.hedged_writes,
            self.evacuated_subscriptions,
            self.rebalanced_subscriptions,
            self.trace_digest,
        )
    }
}
