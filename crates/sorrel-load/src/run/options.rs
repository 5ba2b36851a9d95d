//! The arguments of `sorrel-sim run`.

use std::{net::IpAddr, num::NonZeroUsize, path::PathBuf};

use sorrel_net::RelayUrl;
use sorrel_workload::Partition;

use super::{cpus::CpuList, enrolment::EnrolmentMode, start::StartOptions};

const RUNNING_CLUSTER_HEADING: &str = "Running cluster";

/// What to run, against which cluster.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("cluster").required(true).args(["dir", "relay"]))]
pub struct RunOptions {
    /// The workload file (see crates/sorrel-sim/README.md)
    pub workload: PathBuf,

    /// Start a new cluster in this directory, and leave its files there
    #[arg(long)]
    pub dir: Option<PathBuf>,

    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,

    /// Multiply the rate of every phase
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub rate_scale: f64,

    /// Stop after the last phase, with the backlog still stored
    #[arg(long)]
    pub no_drain: bool,

    /// Run the relay nodes on these CPUs, such as 0-5,8, and everything else on the others
    #[arg(long, value_name = "LIST", conflicts_with = "relay")]
    pub relay_cpus: Option<CpuList>,

    /// Run the gateways on these CPUs, and the generator on the others
    #[arg(long, value_name = "LIST", conflicts_with = "relay")]
    pub gateway_cpus: Option<CpuList>,

    /// Number of gateways [default: one per 10,000 devices]
    #[arg(long, value_name = "COUNT", conflicts_with = "relay")]
    pub gateways: Option<NonZeroUsize>,

    /// Number of threads that run devices [default: one per available CPU]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,

    /// Close a device while it is offline and has nothing to send, to fit more devices in memory
    // Off by default: a reopened device has no warm channels, so the relay sees a different load than
    // the workload describes. For millions of devices it is worth it; see journal/decisions/load-generator.md.
    #[arg(long)]
    pub suspend_offline_devices: bool,

    /// Let every connected device ping as an app in the foreground does, so that an idle one leaves a silent
    /// gateway within 30 s instead of four minutes
    // Off by default: most connections of a fleet belong to apps in the background, and these pings would
    // overstate a gateway's CPU time. Use it when a gateway goes silent; see journal/decisions/gateway-failover.md.
    #[arg(long)]
    pub foreground_devices: bool,

    /// Where the devices of a group first meet
    // `in-process` is not the default, because it leaves enrolment on the real relay untested. Use it
    // for millions of devices, where it saves minutes; see journal/decisions/load-generator.md.
    #[arg(long, value_enum, value_name = "MODE", default_value_t = EnrolmentMode::Relay)]
    pub enrolment: EnrolmentMode,

    /// Drain in waves if there are more devices than this [default: what the limit of open files allows]
    #[arg(long, value_name = "COUNT")]
    pub max_connections: Option<u64>,

    /// Make the same sends without the faults of any `relay_outage`, as a baseline
    #[arg(long)]
    pub skip_outages: bool,

    /// Give every device all the credits that it asks for, from this directory of `sorrel issuer`.
    /// With --dir, the gateways then require them
    #[arg(long, value_name = "DIR")]
    pub issuer: Option<PathBuf>,

    /// When to start.
    #[command(flatten)]
    pub start: StartOptions,

    /// Write every observation of the history checker to this file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,

    /// Use the running cluster with this URL
    #[arg(long, value_name = "URL", help_heading = RUNNING_CLUSTER_HEADING)]
    pub relay: Option<RelayUrl>,

    /// Run only this share of the groups; `merge` combines the reports
    #[arg(long, value_name = "INDEX/COUNT", conflicts_with = "dir", help_heading = RUNNING_CLUSTER_HEADING)]
    pub partition: Option<Partition>,

    /// Accept a workload with node events, which something else carries out
    #[arg(long, conflicts_with = "dir", help_heading = RUNNING_CLUSTER_HEADING)]
    pub external_node_events: bool,

    /// Measure this local relay node process (repeatable)
    #[arg(long, value_name = "PID", conflicts_with = "dir", help_heading = RUNNING_CLUSTER_HEADING)]
    pub relay_pid: Vec<u32>,

    /// Measure this local gateway process (repeatable)
    #[arg(long, value_name = "PID", conflicts_with = "dir", help_heading = RUNNING_CLUSTER_HEADING)]
    pub gateway_pid: Vec<u32>,

    /// Spread connections over these local addresses (repeatable)
    #[arg(long, value_name = "IP", help_heading = RUNNING_CLUSTER_HEADING)]
    pub source_address: Vec<IpAddr>,
}
