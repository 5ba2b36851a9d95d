//! Measures one gateway process in front of three real nodes (Linux): memory per idle connection
//! before and after a backlog drain, and CPU per handshake and per send.
//!
//! `cargo bench -p sorrel --bench gateway -- --help` lists the options.

mod device;
#[path = "../../tests/cluster/mailbox_client.rs"]
mod mailbox_client;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use futures_util::{StreamExt, stream};
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_gateway::GatewayConfig;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::device::GatewayConnector;
use tokio::time::{Instant, sleep, sleep_until};

use crate::device::{Device, LoadResult};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GATEWAY: ProcessId = ProcessId::Gateway(0);

const PAUSED_NODE: ProcessId = ProcessId::Node(0);

/// Lets the allocator return freed pages before memory is read.
const SETTLING_TIME: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    /// Connected devices, each with a subscription
    #[arg(long, default_value_t = 8_000)]
    connections: usize,

    /// Cells that each device drains; 0 skips the drain
    #[arg(long, default_value_t = 128)]
    backlog_cells: usize,

    /// Open-loop rates to measure. A send is one cell for each of three mailboxes
    #[arg(long, value_delimiter = ',', default_value = "1000,4000")]
    sends_per_s: Vec<f64>,

    /// Duration of each rate
    #[arg(long, default_value = "8s")]
    duration: humantime::Duration,

    /// The gateway's worker_threads
    #[arg(long, default_value = "1")]
    worker_threads: NonZeroUsize,

    /// The gateway's timeouts.batch, if not the default
    #[arg(long)]
    batch: Option<humantime::Duration>,

    /// Pause one node halfway through each rate
    #[arg(long)]
    pause_node: bool,

    /// The `sorrel` executable, to compare builds
    #[arg(long, default_value = env!("CARGO_BIN_EXE_sorrel"))]
    executable: std::path::PathBuf,

    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    sorrel_net::process::raise_open_file_limit()?;
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(&arguments.executable);
    let mut cluster = LocalCluster::start(&directory, options).await?;
    configure_gateway(&mut cluster, &arguments).await?;
    let pid = cluster.get_pid(GATEWAY).context("the gateway has ended")?;
    let connection_count = arguments.connections;
    let (empty_kib, start_cpu_us) = (read_memory_kib(pid)?, read_cpu_us(pid)?);
    let report_memory = async |label| -> Result<()> {
        sleep(SETTLING_TIME).await;
        let kib = (read_memory_kib(pid)? - empty_kib) / connection_count as f64;
        println!("{label}: {kib:.1} KiB per idle connection");
        Ok(())
    };

    let connector = GatewayConnector::new(cluster.get_url().clone());
    let connect = |index| Device::connect(connector.clone(), index, connection_count);
    let mut devices = run_concurrently(0..connection_count, 64, connect).await;
    let cpu_us = (read_cpu_us(pid)? - start_cpu_us) / connection_count as f64;
    println!("connect and subscribe: {cpu_us:.0} us of CPU per connection");
    report_memory("before a drain").await?;

    if arguments.backlog_cells > 0 {
        let drain = |device: Device| device.drain_backlog(arguments.backlog_cells);
        devices = run_concurrently(devices, 64, drain).await;
        report_memory("after a drain").await?;
    }

    for sends_per_s in arguments.sends_per_s {
        let start_at = Instant::now() + Duration::from_millis(200);
        let period = start_at..start_at + arguments.duration.into();
        let device_rate = sends_per_s / connection_count as f64;
        let start_cpu_us = read_cpu_us(pid)?;
        let run_load = |device: Device| device.run_load(device_rate, period.clone());
        let pause_node = async {
            sleep_until(start_at + *arguments.duration / 2).await;
            arguments.pause_node.then(|| cluster.pause(PAUSED_NODE))
        };
        let (outputs, pause_result) = tokio::join!(
            run_concurrently(devices, connection_count, run_load),
            pause_node
        );
        pause_result.transpose()?;
        let results: Vec<LoadResult>;
        (devices, results) = outputs.into_iter().unzip();
        report_load(sends_per_s, read_cpu_us(pid)? - start_cpu_us, &results);
        cluster.resume(PAUSED_NODE)?;
    }
    drop(devices);
    cluster.stop().await
}

async fn configure_gateway(cluster: &mut LocalCluster, arguments: &Arguments) -> Result<()> {
    let path = cluster.get_config_file(GATEWAY);
    let mut config: GatewayConfig = load_toml(&path)?;
    config.worker_threads = Some(arguments.worker_threads);
    config.timeouts.batch = arguments.batch.map_or(config.timeouts.batch, Into::into);
    // These devices send no pings.
    config.timeouts.idle = Duration::from_secs(3_600);
    save_toml(&path, &config)?;
    cluster.restart(GATEWAY).await?;
    cluster.wait_until_healthy().await
}

async fn run_concurrently<I, F: Future<Output: Send> + Send + 'static>(
    inputs: impl IntoIterator<Item = I>,
    concurrency: usize,
    create_task: impl Fn(I) -> F,
) -> Vec<F::Output> {
    let tasks = stream::iter(inputs).map(|input| tokio::spawn(create_task(input)));
    tasks
        .buffer_unordered(concurrency)
        .map(Result::unwrap)
        .collect()
        .await
}

fn report_load(sends_per_s: f64, cpu_us: f64, results: &[LoadResult]) {
    let mut latencies: Vec<_> = results
        .iter()
        .flat_map(|result| &result.latencies)
        .collect();
    latencies.sort();
    let frame_count: usize = results.iter().map(|result| result.frame_count).sum();
    let failure_count: usize = results.iter().map(|result| result.failure_count).sum();
    let send_count = (latencies.len() + failure_count) / device::COPY_COUNT;
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{sends_per_s} sends/s: {:.1} us of CPU per send, {:.1} per forwarded frame; \
         writes p50={p50:.1?} p99={p99:.1?} max={max:.1?} confirmed={} failed={failure_count}",
        cpu_us / send_count as f64,
        cpu_us / frame_count as f64,
        latencies.len(),
    );
}

fn read_memory_kib(pid: u32) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"));
    Ok(value
        .context("no RssAnon")?
        .trim_end_matches("kB")
        .trim()
        .parse()?)
}

/// Returns the user and system time of all threads.
fn read_cpu_us(pid: u32) -> Result<f64> {
    let mut cpu_ns = 0.0;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        cpu_ns += text.split(' ').next().unwrap_or_default().parse::<f64>()?;
    }
    Ok(cpu_ns / 1_000.0)
}
