//! `sorrel cluster up` and `sorrel cluster status`.

use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use sorrel_net::process::{listen_for_shutdown, raise_open_file_limit};

use super::layout::Layout;
use super::{ClusterOptions, LocalCluster};

const REAP_INTERVAL: Duration = Duration::from_millis(50);

/// The subcommands of `sorrel cluster`.
#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Create or reopen a cluster on this machine, and run it until SIGINT or SIGTERM
    ///
    /// Once it is ready, DIR/cluster.json lists the relay URL and the processes, and the URL is
    /// printed. A process that dies is not restarted: run its `command` from that file.
    Up(UpArguments),

    /// Show whether every shard has all its replicas, and how many cells they store
    Status(StatusArguments),
}

/// The arguments of `sorrel cluster up`.
#[derive(Debug, Args)]
pub struct UpArguments {
    /// Directory for configuration, credentials, logs and data
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,

    /// Number of relay nodes [default: 3, or as created]
    #[arg(long)]
    nodes: Option<usize>,

    /// Number of gateways [default: 1, or as created]
    #[arg(long)]
    gateways: Option<usize>,

    /// Replicas per shard: 1, 3 or 5 [default: 3, or 1 with fewer than 3 nodes]
    #[arg(long)]
    replicas: Option<usize>,

    /// Most that one mailbox holds [default: 64MiB, or as last given]
    #[arg(long, value_name = "SIZE")]
    mailbox_quota: Option<ByteSize>,

    /// Most that one node holds [default: its free disk space, or as last given]
    #[arg(long, value_name = "SIZE")]
    node_capacity: Option<ByteSize>,
}

/// The arguments of `sorrel cluster status`.
#[derive(Debug, Args)]
pub struct StatusArguments {
    /// The directory given to `cluster up`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,

    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl ClusterCommand {
    /// Runs the command to completion.
    pub fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        raise_open_file_limit()?;
        match self {
            Self::Up(arguments) => runtime.block_on(run_cluster(arguments)),
            Self::Status(arguments) => runtime.block_on(print_status(arguments)),
        }
    }
}

async fn run_cluster(arguments: UpArguments) -> Result<()> {
    let mut shutdown = pin!(listen_for_shutdown()?);
    let mut options = ClusterOptions::new(std::env::current_exe()?);
    if let Some(layout) = Layout::open(&arguments.directory)? {
        options.node_count = layout.get_node_count();
        options.gateway_count = layout.get_gateway_count();
    }
    options.node_count = arguments.nodes.unwrap_or(options.node_count);
    options.gateway_count = arguments.gateways.unwrap_or(options.gateway_count);
    options.replica_count = arguments.replicas;
    options.mailbox_quota = arguments.mailbox_quota;
    options.node_capacity = arguments.node_capacity;
    eprintln!(
        "starting nodes={} gateways={}",
        options.node_count, options.gateway_count
    );
    let mut cluster = tokio::select! {
        result = LocalCluster::start(&arguments.directory, options) => result?,
        () = &mut shutdown => return Ok(()),
    };
    writeln!(std::io::stdout(), "{}", cluster.get_url())?;
    eprintln!("ready: pass that URL as --relay, and press Ctrl-C to stop");
    while tokio::time::timeout(REAP_INTERVAL, &mut shutdown)
        .await
        .is_err()
    {
        for (id, status) in cluster.reap_exited()? {
            eprintln!("{id} ended ({status}); its command in cluster.json starts it again");
        }
    }
    cluster.stop().await
}

async fn print_status(arguments: StatusArguments) -> Result<()> {
    let directory = &arguments.directory;
    let layout = Layout::open(directory)?.with_context(|| {
        format!("{directory:?} holds no cluster; `sorrel cluster up` creates one")
    })?;
    let status = layout.query_status().await?;
    let text = if arguments.json {
        serde_json::to_string(&status)?
    } else {
        status.to_string()
    };
    Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
}
