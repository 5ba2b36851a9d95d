//! The options of a [`LocalCluster`](super::LocalCluster).

use std::num::NonZeroUsize;
use std::path::PathBuf;

use bytesize::ByteSize;
use sorrel_notifier::AllowedOrigin;

/// How to create or reopen a cluster.
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// Must embed [`ServerCommand`](crate::cli::ServerCommand).
    pub executable: PathBuf,
    /// Must match when a cluster is reopened.
    pub node_count: usize,
    /// Must match when a cluster is reopened.
    pub gateway_count: usize,
    /// By default 3, or 1 with fewer than 3 nodes. Must match when a cluster is reopened.
    pub replica_count: Option<usize>,
    /// Nodes per pod, by default 32. Ignored when a cluster is reopened.
    pub pod_size: Option<usize>,
    /// `None` keeps the configured value, which starts at 64 MiB.
    pub mailbox_quota: Option<ByteSize>,
    /// Most that each node stores. `None` keeps the configured value, which starts unlimited.
    pub node_capacity: Option<ByteSize>,
    /// The gateways' `credits_file`. `None` keeps the configured value, which starts absent.
    pub credits_file: Option<PathBuf>,
    /// Worker threads of each node. `None` keeps the configured value.
    pub node_threads: Option<NonZeroUsize>,
    /// Worker threads of each gateway. `None` keeps the configured value.
    pub gateway_threads: Option<NonZeroUsize>,
    /// The Web Push origins that the notifier allows. With any, the cluster gets a notifier; with none,
    /// an existing one keeps its list.
    pub push_origins: Vec<AllowedOrigin>,
    /// Gives each gateway a listener for browsers, without TLS, unless it has one. False by default.
    pub has_web_listeners: bool,
    /// The CPUs that the nodes share. Empty means all.
    pub node_cpus: Vec<usize>,
    /// The CPUs that the gateways and the notifier share. Empty means all.
    pub gateway_cpus: Vec<usize>,
    /// Dropping the cluster deletes its nodes' runtime files, as a reboot does. True by default.
    pub removes_runtime_files: bool,
}

impl ClusterOptions {
    /// Returns the options for 3 nodes and 1 gateway with default limits.
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            node_count: 3,
            gateway_count: 1,
            replica_count: None,
            pod_size: None,
            mailbox_quota: None,
            node_capacity: None,
            credits_file: None,
            node_threads: None,
            gateway_threads: None,
            push_origins: Vec::new(),
            has_web_listeners: false,
            node_cpus: Vec::new(),
            gateway_cpus: Vec::new(),
            removes_runtime_files: true,
        }
    }
}
