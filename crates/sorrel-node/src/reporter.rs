//! Publishes the node's status to other threads, and logs its changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use sorrel_store::Store;
use sorrel_wire::frame::NodeId;
use tokio::sync::watch;

use super::disk_monitor::DiskMonitor;
use super::stages::StageTimings;
use super::start_warning::StartWarning;
use super::timings::{LatencyWindow, SharedTimings};
use sorrel_relay::map::NodeState;
use sorrel_relay::{ChannelCache, DurationHistogram, Node, NodeStatus};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A status visits each shard of the node, so it is published once per check and this many shards.
const SHARDS_PER_CHECK: usize = 256;
const MAX_SKIPPED_CHECK_COUNT: usize = 9;

/// What other threads see of the node.
#[derive(Debug)]
pub struct Report {
    /// `None` once the node is stopping.
    pub status: Option<NodeStatus>,
    pub published_at: Instant,
}

pub struct Reporter {
    /// The peer links increment it.
    pub dropped_message_count: Arc<AtomicU64>,
    node_id: NodeId,
    disk_monitor: DiskMonitor,
    cache: Arc<ChannelCache>,
    timings: SharedTimings,
    latency_window: LatencyWindow,
    start_warning: StartWarning,
    has_logged_removal: bool,
    report: watch::Sender<Report>,
    /// `None` once the node is stopping.
    next_check_at: Option<Duration>,
    checks_until_status: usize,
}

impl Reporter {
    pub fn new(
        node_id: NodeId,
        status: NodeStatus,
        disk_monitor: DiskMonitor,
        cache: Arc<ChannelCache>,
        timings: SharedTimings,
    ) -> (Self, watch::Receiver<Report>) {
        let (report, receiver) = watch::channel(Report::new(Some(status)));
        let reporter = Self {
            dropped_message_count: Arc::default(),
            node_id,
            disk_monitor,
            cache,
            timings,
            latency_window: LatencyWindow::default(),
            start_warning: StartWarning::default(),
            has_logged_removal: false,
            report,
            next_check_at: Some(Duration::ZERO),
            checks_until_status: 0,
        };
        (reporter, receiver)
    }

    pub fn record_round(&self, duration: Duration) {
        self.timings.lock_timings().rounds.record_duration(duration);
    }

    pub fn publish_stages(&self, stages: &StageTimings) {
        self.timings.lock_timings().stages.clone_from(stages);
    }

    pub fn record_link_threads(&self, thread_count: u8) {
        self.timings.lock_timings().link_thread_count = thread_count;
    }

    pub fn record_stop(&mut self) {
        self.next_check_at = None;
        self.report.send_replace(Report::new(None));
    }

    /// Returns the durations of the node's quorums if that was due.
    pub fn publish_status<S: Store + 'static>(
        &mut self,
        node: &Node<S>,
        now: Duration,
    ) -> Option<DurationHistogram> {
        if self.next_check_at.is_none_or(|next_at| now < next_at) {
            return None;
        }
        self.next_check_at = Some(now + CHECK_INTERVAL);
        let (requested, durable) = node.get_commit_positions();
        self.disk_monitor.record_positions(now, requested, durable);
        if let Some(count) = self.checks_until_status.checked_sub(1) {
            self.checks_until_status = count;
            return None;
        }
        let status = self.build_status(node, now);
        self.checks_until_status =
            (status.shard_count.saturating_sub(1) / SHARDS_PER_CHECK).min(MAX_SKIPPED_CHECK_COUNT);
        if let Some(previous) = &self.report.borrow().status {
            log_changes(previous, &status);
        }
        self.start_warning.log_wait(now, self.node_id, &status);
        let quorums = status.write_timings.quorums.clone();
        self.report.send_replace(Report::new(Some(status)));
        let entry = node.get_map().find_node(self.node_id);
        if entry.is_some_and(|entry| entry.state == NodeState::Removed)
            && !std::mem::replace(&mut self.has_logged_removal, true)
        {
            tracing::warn!(
                node_id = self.node_id.0,
                "this node was removed from the cluster; stop it and erase its directory, and use `sorrel cluster add-node` to reuse the machine"
            );
        }
        Some(quorums)
    }

    pub fn is_disk_stalled(&self, now: Duration) -> bool {
        self.disk_monitor.is_stalled(now)
    }

    pub fn build_status<S: Store + 'static>(
        &mut self,
        node: &Node<S>,
        now: Duration,
    ) -> NodeStatus {
        let mut status = node.get_status();
        status.counters.later_key_requests = self.cache.count_later_key_requests();
        status.counters.dropped_peer_messages = self.dropped_message_count.load(Ordering::Relaxed);
        let timings = self.timings.lock_timings().clone();
        status.latencies =
            (self.latency_window).compute_latencies(now, &timings, &status.write_timings);
        if self.disk_monitor.is_stalled(now) {
            status.mark_disk_stalled();
        }
        status
    }
}

impl Report {
    fn new(status: Option<NodeStatus>) -> Self {
        let published_at = Instant::now();
        Self {
            status,
            published_at,
        }
    }
}

fn log_changes(previous: &NodeStatus, status: &NodeStatus) {
    if status.incarnation != previous.incarnation {
        tracing::warn!("the disk has lost data; rejoining as a new incarnation");
    }
    if previous.counters.storage_faults == 0 && status.counters.storage_faults > 0 {
        tracing::error!(
            "the disk has damaged or unreadable data; keeping what is intact, and fetching the rest from other replicas"
        );
    }
    match (previous.is_disk_stalled, status.is_disk_stalled) {
        (false, true) => {
            tracing::error!("the disk is stalled: a read hangs, or no fsync completes in time")
        }
        (true, false) => tracing::info!("the disk responds in time again"),
        _ => {}
    }
    if status.space_level != previous.space_level {
        tracing::warn!(space_level = ?status.space_level, "space level changed");
    }
    let get_counts = |status: &NodeStatus| {
        let silent_peer_count = status.silent_peers.len();
        (
            status.shard_count,
            status.voting_shard_count,
            silent_peer_count,
        )
    };
    if get_counts(status) != get_counts(previous) {
        let (shard_count, voting_shard_count, silent_peer_count) = get_counts(status);
        tracing::info!(
            shard_count,
            voting_shard_count,
            silent_peer_count,
            "state changed"
        );
    }
}
