//! Starts and stops the processes of a cluster on this machine, and injects process faults.

mod host;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use sorrel_net::RelayUrl;
use sorrel_net::config::create_private_directory;
use sorrel_net::metrics::fetch_page;
use sorrel_net::relay_url::HostPort;
use sorrel_relay::ShardKey;
use tokio::time::sleep;

use super::files::{ignore_not_found, lock_directory};
use super::layout::Layout;
use super::manifest::replace_gateways;
use super::ports::PortReservations;
use super::process::Process;
use super::{
    ClusterOptions, ClusterStatus, Manifest, POLL_INTERVAL, ProcessId, local_layout, membership,
};

/// Generous, because a node may have a long log to replay on a loaded machine.
const START_TIMEOUT: Duration = Duration::from_secs(180);

/// After SIGTERM. A process that is still running then is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// A running cluster. Its processes end when it is dropped or this process dies; its files stay.
pub struct LocalCluster {
    layout: Layout,
    options: ClusterOptions,
    processes: BTreeMap<ProcessId, Process>,
    ports: PortReservations,
    web_addresses: Vec<HostPort>,
    /// Absent if this is only one host's part of the cluster.
    directory_lock: Option<File>,
}

impl LocalCluster {
    /// Creates or reopens the cluster in `directory`, waits until it is healthy, and then writes
    /// `cluster.json`.
    pub async fn start(directory: impl AsRef<Path>, options: ClusterOptions) -> Result<Self> {
        create_private_directory(directory.as_ref())?;
        let directory = directory.as_ref().canonicalize()?;
        let directory_lock = (lock_directory(&directory).await?)
            .with_context(|| format!("a cluster is already running in {directory:?}"))?;
        // Whoever waits for the file must not find the previous run's.
        Manifest::remove(&directory)?;
        let mut ports = PortReservations::default();
        let layout = local_layout::create_or_reopen(&directory, &options, &mut ports)?;
        let mut processes = BTreeMap::new();
        for id in layout.list_process_ids() {
            let addresses = layout.load_addresses(id)?;
            ports.reserve_again(addresses.listen);
            ports.reserve_again(addresses.metrics);
            processes.insert(id, Process::new(id, &layout, addresses, &options)?);
        }
        let web_addresses =
            local_layout::prepare_web_listeners(&layout, options.has_web_listeners, &mut ports)?;
        let mut cluster = Self {
            layout,
            options,
            processes,
            ports,
            web_addresses,
            directory_lock: Some(directory_lock),
        };
        // Gateways start last, so that their first connection attempts succeed.
        for ids in cluster.list_tiers() {
            for id in &ids {
                cluster.get_process_mut(*id)?.spawn()?;
            }
            for id in &ids {
                cluster.wait_for_health_page(*id, false).await?;
            }
            if let [ProcessId::Node(_), ..] = ids[..] {
                cluster.form_cluster().await?;
            }
            for id in ids {
                cluster.wait_for_health_page(id, true).await?;
            }
        }
        cluster.wait_until_healthy().await?;
        cluster.get_manifest().save(&directory)?;
        Ok(cluster)
    }

    /// Returns the URL for devices.
    pub fn get_url(&self) -> &RelayUrl {
        self.layout.get_url()
    }

    /// Returns the contents of `cluster.json`. A process that is not running has its last PID.
    pub fn get_manifest(&self) -> Manifest {
        let [nodes, mut notifiers, gateways]: [Vec<_>; 3] = self.list_tiers().map(|ids| {
            let entries = ids.iter().map(|id| self.processes[id].get_entry().clone());
            entries.collect()
        });
        Manifest {
            url: self.get_url().clone(),
            web_url: replace_gateways(self.get_url(), self.web_addresses.clone()),
            nodes,
            gateways,
            notifier: notifiers.pop(),
        }
    }

    /// Returns the PID of a process, unless it is known to have ended.
    pub fn get_pid(&self, id: ProcessId) -> Option<u32> {
        self.processes.get(&id)?.get_pid()
    }

    /// Returns the path of a process's TOML file. Edits apply when it restarts or reloads.
    pub fn get_config_file(&self, id: ProcessId) -> PathBuf {
        self.layout.get_config_file(id)
    }

    /// Returns the key with which the nodes derive the ID that a mailbox has in their stores.
    pub fn load_shard_key(&self) -> Result<ShardKey> {
        let cluster_secret = self.layout.load_node_secrets()?.cluster_secret;
        Ok(ShardKey::from_cluster_secret(&cluster_secret.0))
    }

    /// Sets top-level keys in a process's TOML file, and restarts it.
    pub async fn reconfigure(&mut self, id: ProcessId, settings: &toml::Table) -> Result<()> {
        self.layout.set_config_keys(id, settings)?;
        self.terminate(&[id]).await?;
        self.restart(id).await
    }

    /// Asks the nodes for their state.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        Ok(self.layout.build_operator()?.query_status().await)
    }

    /// Waits until every shard has all its replicas, caught up, and the running gateways have links.
    /// It does not wait for free space, so that a full cluster starts.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            let status = self.get_status().await?;
            if status.is_replicated {
                break;
            }
            for process in self.processes.values_mut() {
                process.check_not_exited()?;
            }
            ensure!(
                Instant::now() < deadline,
                "the cluster is not healthy after timeout={START_TIMEOUT:?}:\n{status}"
            );
            sleep(POLL_INTERVAL * 5).await;
        }
        let [.., gateway_ids] = self.list_tiers();
        for id in gateway_ids {
            if self.get_pid(id).is_some() {
                self.wait_for_health_page(id, true).await?;
            }
        }
        Ok(())
    }

    /// Adds `node_count` nodes and starts them. Shards then move to them in the background.
    pub async fn add_nodes(&mut self, node_count: usize) -> Result<Vec<ProcessId>> {
        let endpoints = local_layout::reserve_endpoints("nodes", node_count, &mut self.ports)?;
        self.layout = Layout::load(self.layout.get_directory())?;
        let members = membership::add_nodes(&mut self.layout, &endpoints).await?;
        let ids: Vec<_> = (members.iter().map(|member| member.node_id.into())).collect();
        for id in &ids {
            let addresses = self.layout.load_addresses(*id)?;
            let process = Process::new(*id, &self.layout, addresses, &self.options)?;
            self.processes.insert(*id, process);
            self.restart(*id).await?;
        }
        Ok(ids)
    }

    /// Ends a process with SIGKILL and waits for it.
    pub async fn kill(&mut self, id: ProcessId) -> Result<()> {
        let process = self.get_process_mut(id)?;
        process.send_signal(Signal::KILL)?;
        process.wait_for_exit().await?;
        Ok(())
    }

    /// Starts a process, after killing it if it runs, and waits until it listens. It may still be
    /// catching up then: see [`Self::wait_until_healthy`].
    pub async fn restart(&mut self, id: ProcessId) -> Result<()> {
        self.kill(id).await?;
        self.get_process_mut(id)?.spawn()?;
        self.wait_for_health_page(id, false).await?;
        match self.directory_lock {
            Some(_) => self.get_manifest().save(self.layout.get_directory()),
            None => Ok(()),
        }
    }

    /// Freezes a process with SIGSTOP. Its sockets stay open.
    pub fn pause(&mut self, id: ProcessId) -> Result<()> {
        self.get_process_mut(id)?.send_signal(Signal::STOP)
    }

    /// Continues a paused process.
    pub fn resume(&mut self, id: ProcessId) -> Result<()> {
        self.get_process_mut(id)?.send_signal(Signal::CONT)
    }

    /// Makes a gateway read its configuration file again. It does not wait.
    pub fn reload_gateway(&mut self, index: usize) -> Result<()> {
        let process = self.get_process_mut(ProcessId::Gateway(index))?;
        process.send_signal(Signal::HUP)
    }

    /// Deletes the data directory of a node that is not running.
    pub fn wipe_node(&mut self, index: usize) -> Result<()> {
        let id = ProcessId::Node(index);
        let process = self.get_process_mut(id)?;
        process.reap()?;
        ensure!(
            process.get_pid().is_none(),
            "cannot wipe {id} while it runs"
        );
        let data_directory = self.layout.load_data_directory(id)?;
        ignore_not_found(std::fs::remove_dir_all(&data_directory))
            .with_context(|| format!("cannot delete {data_directory:?}"))
    }

    /// Collects the processes that have ended by themselves since the last call.
    pub fn reap_exited(&mut self) -> Result<Vec<(ProcessId, ExitStatus)>> {
        let mut exited = Vec::new();
        for (id, process) in &mut self.processes {
            exited.extend(process.reap()?.map(|status| (*id, status)));
        }
        Ok(exited)
    }

    /// Ends the gateways and then the nodes with SIGTERM, and waits for them.
    pub async fn stop(&mut self) -> Result<()> {
        for ids in self.list_tiers().iter().rev() {
            self.terminate(ids).await?;
        }
        Ok(())
    }

    /// Ends processes with SIGTERM and waits for them. It is an error if one needs SIGKILL.
    pub async fn terminate(&mut self, ids: &[ProcessId]) -> Result<()> {
        for id in ids {
            self.get_process_mut(*id)?.send_signal(Signal::TERM)?;
            self.resume(*id)?;
        }
        for id in ids {
            let exit = self.get_process_mut(*id)?.wait_for_exit();
            if let Ok(result) = tokio::time::timeout(STOP_TIMEOUT, exit).await {
                result?;
            } else {
                self.kill(*id).await?;
                bail!("{id} did not stop within timeout={STOP_TIMEOUT:?} and was killed");
            }
        }
        Ok(())
    }

    /// Starts the control group unless there is one. No partition can hide nodes on this machine.
    async fn form_cluster(&mut self) -> Result<()> {
        let watch_processes = async {
            loop {
                (self.processes.values_mut()).try_for_each(Process::check_not_exited)?;
                sleep(POLL_INTERVAL).await;
            }
        };
        let form =
            tokio::time::timeout(START_TIMEOUT, self.layout.form_cluster(Duration::MAX, true));
        tokio::select! {
            result = watch_processes => result,
            result = form => result
                .with_context(|| format!("the cluster has not formed after timeout={START_TIMEOUT:?}"))?
                .map(drop),
        }
    }

    /// Returns the nodes, the notifier and the gateways.
    fn list_tiers(&self) -> [Vec<ProcessId>; 3] {
        let mut tiers: [Vec<_>; 3] = Default::default();
        for &id in self.processes.keys() {
            let index = match id {
                ProcessId::Node(_) => 0,
                ProcessId::Notifier => 1,
                ProcessId::Gateway(_) => 2,
            };
            tiers[index].push(id);
        }
        tiers
    }

    fn get_process_mut(&mut self, id: ProcessId) -> Result<&mut Process> {
        let process = self.processes.get_mut(&id);
        process.with_context(|| format!("the cluster has no {id}"))
    }

    /// Waits until `/health` answers, with status 200 if `must_be_healthy`.
    async fn wait_for_health_page(&mut self, id: ProcessId, must_be_healthy: bool) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let url = self.get_process_mut(id)?.get_health_url();
        loop {
            let page = fetch_page(&url).await;
            if page.is_ok_and(|page| page.status_code == 200 || !must_be_healthy) {
                return Ok(());
            }
            // A node cannot become healthy if its peers have failed to start.
            for process in self.processes.values_mut() {
                if must_be_healthy || process.get_id() == id {
                    process.check_not_exited()?;
                }
            }
            ensure!(
                Instant::now() < deadline,
                "{id} is not ready after timeout={START_TIMEOUT:?}, see {:?}",
                self.layout.get_log_file(id)
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}
