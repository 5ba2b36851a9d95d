//! Owns the run's servers on this machine: injects their faults, queries stored cells and notices crashes.

use std::{
    collections::VecDeque,
    path::Path,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use futures_util::future::join_all;
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel::issuer::CREDITS_FILE_NAME;
use sorrel::output::print_note;
use sorrel_net::{config::write_file_atomically, metrics::fetch_page};
use sorrel_workload::{
    ServerAction, ServerOrder, ServerTarget, Workload, ZONE_COUNT, list_server_orders,
};
use tokio::time::{sleep_until, timeout};

use super::{
    RunOptions,
    monitor::{MonitorInputs, Role},
};
use crate::report::WINDOW_S;

/// Linux searches linearly for a source port once half of its 28,000 are in use for one destination.
const DEVICES_PER_GATEWAY: usize = 10_000;

/// Stands for "no quota": no run stores this much for one device.
const UNREACHABLE_QUOTA: ByteSize = ByteSize::tib(1);

/// The stored cells of a period are queried this long before it ends.
const QUERY_LEAD_TIME: Duration = Duration::from_millis(100);

const METRICS_TIMEOUT: Duration = Duration::from_secs(10);

/// A paused node does not answer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Supervisor {
    pub cluster: LocalCluster,
    monitor_inputs: Arc<MonitorInputs>,
    process_ids: Vec<ProcessId>,
    errors: Vec<String>,
}

impl Supervisor {
    /// Starts a cluster whose processes run this executable.
    pub async fn start_cluster(
        directory: &Path,
        workload: &Workload,
        options: &RunOptions,
        monitor_inputs: Arc<MonitorInputs>,
    ) -> anyhow::Result<Self> {
        let default_gateway_count = (workload.devices as usize).div_ceil(DEVICES_PER_GATEWAY);
        let gateway_count = options.gateways.map_or(default_gateway_count, usize::from);
        let cluster_options = ClusterOptions {
            node_count: workload.relay_nodes,
            gateway_count,
            mailbox_quota: Some(workload.quota_bytes.map_or(UNREACHABLE_QUOTA, ByteSize::b)),
            credits_file: (options.issuer.as_ref()).map(|issuer| issuer.join(CREDITS_FILE_NAME)),
            node_cpus: options.relay_cpus.clone().unwrap_or_default().0,
            gateway_cpus: options.gateway_cpus.clone().unwrap_or_default().0,
            ..ClusterOptions::new(std::env::current_exe()?)
        };
        let cluster = LocalCluster::start(directory, cluster_options).await?;
        Ok(Self::new(cluster, monitor_inputs))
    }

    pub fn new(cluster: LocalCluster, monitor_inputs: Arc<MonitorInputs>) -> Self {
        let supervisor = Self {
            process_ids: cluster.list_process_ids(),
            cluster,
            monitor_inputs,
            errors: Vec::new(),
        };
        supervisor.publish_processes();
        supervisor
    }

    /// Carries out the workload's actions on the processes that it owns, until `end` completes.
    pub async fn supervise(
        mut self,
        workload: &Workload,
        start: Instant,
        end: impl Future<Output = ()>,
    ) -> Self {
        let mut end = pin!(end);
        let mut orders = VecDeque::from(list_server_orders(workload));
        let mut queried_end = Duration::ZERO;
        loop {
            let period_end = find_period_end(workload, queried_end);
            let next_order_at = orders.front().map(|(at, ..)| start + *at);
            // A query waits for a paused node, and must not delay a fault.
            tokio::select! {
                () = &mut end => return self,
                () = sleep_until(next_order_at.unwrap_or(start).into()), if next_order_at.is_some() => {
                    let order = orders.pop_front().expect("there is a next order");
                    self.apply_order(order, start).await;
                }
                () = self.query_stored_cells(start + period_end.saturating_sub(QUERY_LEAD_TIME)) => queried_end = period_end,
            }
            self.detect_crashes();
            self.publish_processes();
        }
    }

    /// Publishes the number of cells on the nodes that answer at `at`, or as soon afterwards as possible.
    pub async fn query_stored_cells(&self, at: Instant) {
        sleep_until(at.into()).await;
        let queried_at = Instant::now();
        let nodes = self.cluster.get_manifest().nodes;
        let pages =
            (nodes.iter()).map(|node| timeout(QUERY_TIMEOUT, fetch_page(&node.metrics_url)));
        let pages = join_all(pages).await.into_iter().flatten().flatten();
        let counts = pages.filter_map(|page| page.get_sample("sorrel_node_cells"));
        if let Some(cell_count) = counts.reduce(|sum, count| sum + count) {
            let mut results = self.monitor_inputs.stored_cell_counts.lock().unwrap();
            results.push((queried_at, cell_count as u64));
        }
    }

    /// Saves each running process's metrics in `directory`, where the audit searches them.
    async fn save_metrics(&self, directory: &Path) -> anyhow::Result<()> {
        let manifest = self.cluster.get_manifest();
        for (id, entry) in self
            .process_ids
            .iter()
            .zip(manifest.nodes.iter().chain(&manifest.gateways))
        {
            // A node that the workload leaves killed or paused does not answer.
            if let Ok(Ok(page)) = timeout(METRICS_TIMEOUT, fetch_page(&entry.metrics_url)).await {
                write_file_atomically(&directory.join(format!("{id}.prom")), page.body)?;
            }
        }
        Ok(())
    }

    /// Stops the cluster and returns everything that went wrong with its processes.
    pub async fn stop_cluster(mut self, directory: &Path) -> Vec<String> {
        let result = self.save_metrics(directory).await;
        self.errors
            .extend(result.err().map(|error| format!("{error:#}")));
        self.detect_crashes();
        self.errors.extend(
            self.cluster
                .stop()
                .await
                .err()
                .map(|error| format!("{error:#}")),
        );
        self.errors
    }

    async fn apply_order(&mut self, (elapsed, target, action): ServerOrder, start: Instant) {
        // A kill would hide that the process had crashed already.
        self.detect_crashes();
        for id in self.process_ids.clone() {
            let is_target = match target {
                ServerTarget::Node(index) => id == ProcessId::Node(index),
                ServerTarget::Gateways => matches!(id, ProcessId::Gateway(_)),
                ServerTarget::Zone(zone) => {
                    matches!(id, ProcessId::Node(index) | ProcessId::Gateway(index) if index % ZONE_COUNT == zone)
                }
            };
            if is_target {
                let result = self.apply_action(id, action).await;
                let (at_s, delay) = (elapsed.as_secs_f64(), (start + elapsed).elapsed());
                print_note(format_args!(
                    "{at_s:>5.1} s: {id}: {action:?} took {delay:.0?}"
                ));
                let error = result
                    .err()
                    .map(|error| format!("{id}: {action:?}: {error:#}"));
                self.errors.extend(error);
            }
        }
    }

    async fn apply_action(&mut self, id: ProcessId, action: ServerAction) -> anyhow::Result<()> {
        match (action, id) {
            (ServerAction::Kill, _) => self.cluster.kill(id).await,
            (ServerAction::Restart, _) => self.cluster.restart(id).await,
            (ServerAction::Pause, _) => self.cluster.pause(id),
            (ServerAction::Resume, _) => self.cluster.resume(id),
            (ServerAction::Erase, ProcessId::Node(index)) => self.cluster.wipe_node(index),
            // A gateway stores nothing.
            (ServerAction::Erase, ProcessId::Gateway(_) | ProcessId::Notifier) => Ok(()),
        }
    }

    fn detect_crashes(&mut self) {
        match self.cluster.reap_exited() {
            Ok(exits) => self.errors.extend(
                exits
                    .iter()
                    .map(|(id, status)| format!("{id} ended by itself with {status}; see its log")),
            ),
            Err(error) => self.errors.push(format!("{error:#}")),
        }
    }

    fn publish_processes(&self) {
        let processes = self.process_ids.iter().filter_map(|id| {
            let role = if matches!(id, ProcessId::Node(_)) {
                Role::Relay
            } else {
                Role::Gateway
            };
            Some((role, self.cluster.get_pid(*id)?))
        });
        *self.monitor_inputs.processes.lock().unwrap() = processes.collect();
    }
}

/// Returns the first end of a window or phase after `elapsed`.
fn find_period_end(workload: &Workload, elapsed: Duration) -> Duration {
    let window_end_s = ((elapsed.as_secs_f64() / WINDOW_S).floor() + 1.0) * WINDOW_S;
    let phase_ends = workload.phases.iter().scan(0.0, |end_s, phase| {
        *end_s += phase.duration_s;
        Some(Duration::from_secs_f64(*end_s))
    });
    phase_ends
        .filter(|end| *end > elapsed)
        .fold(Duration::from_secs_f64(window_end_s), Duration::min)
}
