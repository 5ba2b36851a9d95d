//! `sorrel-sim host`: one machine's share of a run on several machines.
//!
//! It starts the servers that the cluster places on this machine and, if a gateway is among them,
//! generator processes that connect over loopback. The machines never talk to each other: each
//! derives its share and its faults from the cluster directory and the workload.

use std::{
    net::Ipv4Addr,
    num::NonZeroU32,
    path::{Path, PathBuf},
    pin::pin,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use sorrel::cluster::{LocalCluster, ProcessId};
use sorrel::output::print_note;
use sorrel_net::{RelayUrl, relay_url::HostPort};
use sorrel_workload::{Partition, Workload};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};
use tokio_util::sync::CancellationToken;

use super::{
    ENROLLED_PREFIX, cancel_on_shutdown,
    drain::WAVE_DEVICE_COUNT,
    load_scaled_workload,
    monitor::{Monitor, MonitorInputs, MonitorScope},
    prepare_report_file,
    start::StartOptions,
    supervisor::Supervisor,
};
use crate::report::Measurements;

/// Each loopback address of a gateway has its own ephemeral ports, and Linux searches them linearly
/// once half are in use.
const DEVICES_PER_DESTINATION: u32 = 4_000;

/// Time for the other machines' generators to write their reports before the nodes stop.
const EXIT_DELAY: Duration = Duration::from_secs(10);

/// The arguments of `sorrel-sim host`.
#[derive(Debug, clap::Args)]
pub struct HostOptions {
    /// The workload file (see crates/sorrel-sim/README.md)
    pub workload: PathBuf,

    /// The directory from `sorrel cluster create`; only `cluster.toml`, `operator` and this host's processes are read
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,

    /// This machine's name, as given to `sorrel cluster create`
    #[arg(long)]
    pub host: String,

    /// Write this machine's report to this file, for `merge`
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,

    /// Generator processes on each machine that has a gateway; the same on all machines
    #[arg(long, value_name = "COUNT", default_value = "1")]
    pub generators: NonZeroU32,

    /// Threads of each generator [default: the CPUs divided by --generators]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroU32>,

    /// Multiply the rate of every phase
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub rate_scale: f64,

    /// As for `run`
    #[arg(long)]
    pub foreground_devices: bool,

    /// When to start; one of the two options is required.
    #[command(flatten)]
    pub start: StartOptions,
}

/// Runs this machine's share and writes its report.
///
/// A machine with a node serves the others until the drain's deadline. SIGTERM ends it earlier.
pub async fn run_host(options: &HostOptions) -> anyhow::Result<Measurements> {
    ensure!(
        options.start.start_at.is_some() || options.start.start_file.is_some(),
        "either --start-at or --start-file is required"
    );
    let workload = load_scaled_workload(&options.workload, options.rate_scale)?;
    prepare_report_file(&options.report)?;
    let stop = cancel_on_shutdown()?;
    let executable = std::env::current_exe()?;
    let cluster = LocalCluster::start_host(&options.directory, &options.host, &executable)?;
    let form = stop.run_until_cancelled(cluster.form_from_first_host());
    form.await
        .context("stopped before the cluster was formed")??;
    let has_node = matches!(cluster.list_process_ids()[0], ProcessId::Node(_));
    let generators = Generators::new(options, &workload, cluster.get_url(), executable);
    let monitor_inputs = Arc::new(MonitorInputs::new(false, Vec::new()));
    let supervisor = Supervisor::new(cluster, monitor_inputs.clone());

    let mut measurements = Measurements::new(&workload, generators.first_partition, 0);
    measurements.is_part = true;
    measurements.partition_indexes.clear();
    measurements.hosts.push(options.host.clone());
    let finished = CancellationToken::new();
    let serve = async {
        let start = stop.run_until_cancelled(options.start.resolve_start());
        let start = start.await.context("stopped before the start")??;
        let scope = MonitorScope::Servers;
        let monitor = Monitor::spawn(monitor_inputs, measurements, None, start, scope)?;
        let run_length = Duration::from_secs_f64(workload.get_duration_s() + workload.drain_s);
        let end = async {
            finished.cancelled().await;
            if has_node {
                let deadline = start + run_length + EXIT_DELAY;
                let _ = tokio::time::timeout_at(deadline.into(), stop.cancelled()).await;
            }
        };
        let supervisor = supervisor.supervise(&workload, start, end).await;
        anyhow::Ok((supervisor, monitor))
    };
    let generate = async {
        let _guard = finished.drop_guard_ref();
        anyhow::Ok(generators.run_all(&stop).await)
    };
    let ((supervisor, monitor), mut errors) = tokio::try_join!(serve, generate)?;

    supervisor.query_stored_cells(Instant::now()).await;
    let (mut measurements, _) = monitor.finish()?;
    if let Some(drain) = &mut measurements.drain {
        // The generators decide how long the drain was.
        drain.duration_s = 0.0;
    }
    errors.extend(supervisor.stop_cluster(&options.directory).await);
    for index in 0..generators.count {
        let path = generators.get_report_path(index);
        match measurements.add_report(&path) {
            Ok(()) => std::fs::remove_file(&path)?,
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    let errors = errors.iter();
    (measurements.errors).extend(errors.map(|error| format!("{}: {error}", options.host)));
    measurements.write_report(&options.report)?;
    Ok(measurements)
}

/// The generator processes of this machine.
struct Generators<'a> {
    options: &'a HostOptions,
    executable: PathBuf,
    /// Zero on a machine without a gateway.
    count: u32,
    first_partition: Partition,
    local_url: RelayUrl,
    enrolled_count: AtomicU32,
}

impl<'a> Generators<'a> {
    fn new(
        options: &'a HostOptions,
        workload: &Workload,
        url: &RelayUrl,
        executable: PathBuf,
    ) -> Self {
        let is_local = |host: &str| host.eq_ignore_ascii_case(&options.host);
        let gateway_hosts = url.gateways.iter().map(|gateway| gateway.host.as_str());
        let gateway_hosts: Vec<_> = gateway_hosts.unique().collect();
        let host_index = gateway_hosts.iter().position(|host| is_local(host));
        let devices_per_gateway = workload.devices.div_ceil(url.gateways.len() as u32);
        let alias_count = devices_per_gateway.div_ceil(DEVICES_PER_DESTINATION);
        let local_gateways = (url.gateways.iter())
            .filter(|gateway| is_local(&gateway.host))
            .flat_map(|gateway| list_loopback_addresses(gateway, alias_count));
        Self {
            options,
            executable,
            count: host_index.map_or(0, |_| options.generators.get()),
            first_partition: Partition {
                index: host_index.unwrap_or(0) as u32 * options.generators.get(),
                count: gateway_hosts.len() as u32 * options.generators.get(),
            },
            local_url: RelayUrl {
                gateways: local_gateways.collect(),
                ..url.clone()
            },
            enrolled_count: AtomicU32::new(0),
        }
    }

    /// Runs the generators to their end, which `stop` brings forward. Returns what went wrong.
    async fn run_all(&self, stop: &CancellationToken) -> Vec<String> {
        if self.count == 0 {
            print_note("ready");
        }
        let results = join_all((0..self.count).map(|index| self.run_generator(index, stop))).await;
        if self.count > 0 {
            print_note("finished");
        }
        let errors = results.into_iter().filter_map(Result::err);
        errors.map(|error| format!("{error:#}")).collect()
    }

    /// Copies the generator's progress to standard error. Its verdict is in its report.
    async fn run_generator(&self, index: u32, stop: &CancellationToken) -> anyhow::Result<()> {
        let mut child = (self.build_command(index).spawn())
            .with_context(|| format!("cannot start generator {index}"))?;
        let mut lines = BufReader::new(child.stderr.take().expect("it is piped")).lines();
        let copy_lines = async {
            while let Some(line) = lines.next_line().await? {
                print_note(format_args!("generator {index}: {line}"));
                if line.starts_with(ENROLLED_PREFIX)
                    && self.enrolled_count.fetch_add(1, Ordering::Relaxed) + 1 == self.count
                {
                    print_note("ready");
                }
            }
            anyhow::Ok(())
        };
        let mut copy_lines = pin!(copy_lines);
        match stop.run_until_cancelled(&mut copy_lines).await {
            Some(result) => result?,
            None => {
                // The child is not reaped yet, so its PID is still its own.
                if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                    kill_process(pid, Signal::TERM)?;
                }
                copy_lines.await?;
            }
        }
        let status = child.wait().await?;
        ensure!(
            self.get_report_path(index).exists(),
            "generator {index} ended with {status} and no report"
        );
        Ok(())
    }

    fn build_command(&self, index: u32) -> Command {
        let (options, partition) = (self.options, self.first_partition);
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        let thread_count = (options.threads).map_or(cpu_count.div_ceil(self.count), u32::from);
        let mut command = Command::new(&self.executable);
        command
            .arg("run")
            .arg(&options.workload)
            .arg("--report")
            .arg(self.get_report_path(index))
            .arg(format!("--relay={}", self.local_url))
            .arg(format!(
                "--partition={}/{}",
                partition.index + index,
                partition.count
            ))
            .arg(format!("--threads={thread_count}"))
            .arg(format!("--rate-scale={}", options.rate_scale))
            // Thousands of handshakes at once time out on a small machine, and are repeated.
            .arg(format!("--max-connections={WAVE_DEVICE_COUNT}"))
            .args([
                "--enrolment=in-process",
                "--suspend-offline-devices",
                "--external-node-events",
            ])
            .args(options.foreground_devices.then_some("--foreground-devices"))
            .args((options.start.start_at).map(|start| format!("--start-at={start}")))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        if let Some(path) = &options.start.start_file {
            command.arg("--start-file").arg(path);
        }
        command
    }

    fn get_report_path(&self, index: u32) -> PathBuf {
        Path::with_added_extension(&self.options.report, format!("generator-{index}"))
    }
}

/// Lists `alias_count` loopback addresses of a gateway that listens on all interfaces. One that
/// listens on a loopback address has only that.
fn list_loopback_addresses(gateway: &HostPort, alias_count: u32) -> Vec<HostPort> {
    let address = gateway.host.parse::<Ipv4Addr>();
    if gateway.host == "localhost" || address.is_ok_and(|address| address.is_loopback()) {
        return vec![gateway.clone()];
    }
    let build_alias = |offset| HostPort {
        host: Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + offset).to_string(),
        port: gateway.port,
    };
    (0..alias_count).map(build_alias).collect()
}
