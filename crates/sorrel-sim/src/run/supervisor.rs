//! Owns the run's local cluster: injects node faults, queries stored cells and notices crashes.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_net::{config::write_file_atomically, metrics::fetch_page};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{sleep_until, timeout},
};

use super::{
    RunOptions,
    monitor::{MonitorInputs, Role},
};
use crate::{
    report::WINDOW_S,
    workload::{NodeAction, Workload},
};

/// Linux searches linearly for a source port once half of its 28,000 are in use for one destination.
const DEVICES_PER_GATEWAY: usize = 10_000;

/// Stands for "no quota": no run stores this much for one device.
const UNREACHABLE_QUOTA: ByteSize = ByteSize::tib(1);

/// The stored cells of a period are queried this long before it ends.
const QUERY_LEAD_TIME: Duration = Duration::from_millis(100);

const METRICS_TIMEOUT: Duration = Duration::from_secs(10);

/// A node action and the time at which it is due.
pub(super) type NodeOrder = (Instant, usize, NodeAction);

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
            node_cpus: options.relay_cpus.clone().unwrap_or_default().0,
            gateway_cpus: options.gateway_cpus.clone().unwrap_or_default().0,
            ..ClusterOptions::new(std::env::current_exe()?)
        };
        let node_ids = (0..workload.relay_nodes).map(ProcessId::Node);
        let supervisor = Self {
            cluster: LocalCluster::start(directory, cluster_options).await?,
            monitor_inputs,
            process_ids: node_ids
                .chain((0..gateway_count).map(ProcessId::Gateway))
                .collect(),
            errors: Vec::new(),
        };
        supervisor.publish_processes();
        Ok(supervisor)
    }

    /// Carries out `orders` until that channel closes. `phase_ends` are measured from `start`.
    pub async fn supervise(
        mut self,
        start: Instant,
        phase_ends: Vec<Duration>,
        mut orders: UnboundedReceiver<NodeOrder>,
    ) -> Self {
        let mut queried_end = Duration::ZERO;
        loop {
            let window_end = Duration::from_secs_f64(
                ((queried_end.as_secs_f64() / WINDOW_S).floor() + 1.0) * WINDOW_S,
            );
            let period_end = phase_ends
                .iter()
                .copied()
                .filter(|end| *end > queried_end)
                .fold(window_end, Duration::min);
            // A query waits for a paused node, and must not delay a fault.
            tokio::select! {
                order = orders.recv() => match order {
                    Some((at, node, action)) => {
                        let result = self.apply_action(node, action).await;
                        eprintln!("{:>5.1} s: node {node}: {action:?} took {:.0?}", (at - start).as_secs_f64(), at.elapsed());
                        self.errors.extend(result.err().map(|error| format!("node {node}: {action:?}: {error:#}")));
                    }
                    None => return self,
                },
                () = self.query_stored_cells(start + period_end.saturating_sub(QUERY_LEAD_TIME)) => queried_end = period_end,
            }
            self.detect_crashes();
            self.publish_processes();
        }
    }

    /// Publishes the number of stored cells at `at`, or as soon afterwards as possible.
    pub async fn query_stored_cells(&self, at: Instant) {
        sleep_until(at.into()).await;
        let queried_at = Instant::now();
        match self.cluster.get_status().await {
            Ok(status) => self
                .monitor_inputs
                .stored_cell_counts
                .lock()
                .unwrap()
                .push((queried_at, status.stored_cells)),
            Err(error) => eprintln!("cannot query the stored cells: {error:#}"),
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

    async fn apply_action(&mut self, node: usize, action: NodeAction) -> anyhow::Result<()> {
        // A kill would hide that the node had crashed already.
        self.detect_crashes();
        let id = ProcessId::Node(node);
        match action {
            NodeAction::Kill => self.cluster.kill(id).await,
            NodeAction::Restart => self.cluster.restart(id).await,
            NodeAction::Pause => self.cluster.pause(id),
            NodeAction::Resume => self.cluster.resume(id),
            NodeAction::Erase => self.cluster.wipe_node(node),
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
