//! The processes that `sorrel cluster create` placed on one host.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::cluster::layout::Layout;
use crate::cluster::ports::PortReservations;
use crate::cluster::process::Process;
use crate::cluster::{ClusterOptions, LocalCluster, ProcessId};

impl LocalCluster {
    /// Starts the nodes and gateways of the cluster in `directory` whose address names `host`.
    ///
    /// It does not wait for them, because they become healthy only once the other hosts run theirs.
    /// Several hosts may share `directory`, so there is neither a lock nor a `cluster.json`.
    pub fn start_host(directory: &Path, host: &str, executable: &Path) -> Result<Self> {
        let layout = Layout::load(&std::path::absolute(directory)?)?;
        let options = ClusterOptions::new(executable);
        let mut processes = BTreeMap::new();
        for (id, address) in layout.list_addresses()? {
            if address.host.eq_ignore_ascii_case(host) {
                let mut process = Process::new(id, &layout, layout.load_addresses(id)?, &options)?;
                process.spawn()?;
                processes.insert(id, process);
            }
        }
        ensure!(
            !processes.is_empty(),
            "the cluster in {directory:?} has no node or gateway on host={host:?}"
        );
        Ok(Self {
            layout,
            options,
            processes,
            ports: PortReservations::default(),
            web_addresses: Vec::new(),
            directory_lock: None,
        })
    }

    /// On the host of the first node, waits for the other hosts' nodes and forms the cluster.
    pub async fn form_from_first_host(&self) -> Result<()> {
        if self.processes.contains_key(&self.layout.list_node_ids()[0]) {
            self.layout.form_cluster(Duration::MAX, true).await?;
        }
        Ok(())
    }

    /// Lists the processes that this value controls, nodes first.
    pub fn list_process_ids(&self) -> Vec<ProcessId> {
        self.processes.keys().copied().collect()
    }
}
