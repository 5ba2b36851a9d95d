//! `sorrel cluster`, and a cluster on the loopback interface with one process per node and gateway.
//!
//! [`LocalCluster`] backs `sorrel cluster up`, the demo, the load generator and tests that inject process faults.

mod arguments;
mod command;
mod diagnosis;
mod endpoint;
mod files;
mod formation;
mod gateways;
mod layout;
mod local_cluster;
mod local_layout;
mod manifest;
mod membership;
mod notifier;
mod operator_keys;
mod options;
mod ports;
mod process;
mod progress;
mod provisioning;
mod record;
mod root_files;
mod root_rotation;
mod rotation;
mod shared_secrets;
mod summary;
mod tuning;

use std::time::Duration;

pub use sorrel_control::ClusterStatus;

pub use self::arguments::ClusterCommand;
pub use self::local_cluster::LocalCluster;
pub use self::manifest::{Manifest, ProcessEntry};
pub use self::options::ClusterOptions;
pub use self::process::ProcessId;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
