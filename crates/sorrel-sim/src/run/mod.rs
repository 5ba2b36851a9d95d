//! `sorrel-sim run`: plays a workload with real devices against a real cluster.
//!
//! The calling thread plays the schedule. Each device is a task on a multi-threaded runtime, and
//! meets the scheduler and the history checker behind its group's mutex. One more thread aggregates.

mod cpus;
mod device;
mod fleet;
mod group;
mod monitor;
mod options;
mod recorder;
mod storage;
mod supervisor;
mod tracker;

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use sorrel_net::device::GatewayConnector;
use tokio::runtime::Runtime;

pub use cpus::CpuList;
pub use options::RunOptions;

use crate::{
    report::Measurements,
    workload::{Partition, Population, Schedule, Workload},
};
use device::DeviceContext;
use fleet::Fleet;
use monitor::{Monitor, MonitorInputs, Role};
use supervisor::Supervisor;

/// Lets the monitor take its first reading before the first send.
const START_DELAY: Duration = Duration::from_millis(200);

/// File descriptors for everything but device connections.
const RESERVED_FILE_COUNT: u64 = 256;

/// A report lists at most this many device errors.
const MAX_DEVICE_ERROR_COUNT: usize = 20;

/// Runs the workload and writes the report. A violation is a result, not an error.
///
/// Call it before the process starts any thread, because it may change the CPU affinity.
pub fn run_workload(options: &RunOptions) -> anyhow::Result<Measurements> {
    let workload = load_workload(options)?;
    let population = Population::generate(&workload);
    let partition = options.partition.unwrap_or(Partition::WHOLE);
    let device_count = partition
        .list_groups(&population)
        .map(|group| population.groups[group as usize].devices.len() as u64)
        .sum();
    check_file_limit(device_count)?;
    if let Some(directory) = &options.dir {
        ensure!(
            !directory.join("cluster.json").exists(),
            "--dir {directory:?} already holds a cluster, whose cells would distort the run; delete it or choose another"
        );
    }
    let history_file = options
        .history
        .as_deref()
        .map(create_output_file)
        .transpose()?;
    // Fails before the run if the report is not writable, and leaves no earlier run's report.
    create_output_file(&options.report)?;
    fs::remove_file(&options.report)?;

    let runtime = build_runtime(options)?;
    let monitor_inputs = Arc::new(MonitorInputs::new(
        history_file.is_some(),
        list_watched_processes(options),
    ));
    let (supervisor, url) = match (&options.dir, &options.relay) {
        (Some(directory), _) => {
            let supervisor = runtime.block_on(Supervisor::start_cluster(
                directory,
                &workload,
                options,
                monitor_inputs.clone(),
            ))?;
            let url = supervisor.cluster.get_url().clone();
            (Some(supervisor), url)
        }
        (None, url) => (
            None,
            url.clone().context("either --dir or --relay is required")?,
        ),
    };
    let context = DeviceContext {
        runtime: runtime.handle().clone(),
        connector: GatewayConnector::new(url),
        suspends_offline_devices: options.suspend_offline_devices,
        source_addresses: options.source_address.clone(),
        monitor_inputs: monitor_inputs.clone(),
    };
    let schedule = Schedule::new(&workload, &population, partition);
    eprintln!("enrolling {device_count} devices");
    let enrolment_start = Instant::now();
    let fleet = runtime.block_on(Fleet::enrol(
        Arc::new(context),
        &workload,
        &population,
        &schedule,
        partition,
    ))?;
    eprintln!("enrolled in {:.1?}", enrolment_start.elapsed());

    let start = choose_start(options.start_at)?;
    let mut measurements = Measurements::new(&workload, partition, device_count);
    let phase_ends = measurements
        .phases
        .iter()
        .map(|phase| Duration::from_secs_f64(phase.start_s + phase.duration_s))
        .collect();
    if options.no_drain {
        measurements.drain = None;
    }
    let monitor = Monitor::spawn(
        monitor_inputs,
        measurements,
        history_file,
        start,
        supervisor.is_some(),
    )?;
    let (order_sender, order_receiver) = tokio::sync::mpsc::unbounded_channel();
    let supervision = supervisor
        .map(|supervisor| runtime.spawn(supervisor.supervise(start, phase_ends, order_receiver)));

    let end = start + Duration::from_secs_f64(workload.get_duration_s());
    let drain_deadline =
        (!options.no_drain).then(|| end + Duration::from_secs_f64(workload.drain_s));
    fleet.play_schedule(schedule, start, end, drain_deadline, order_sender);
    let (verdict, device_errors) = fleet.finish_run(!options.no_drain);

    let supervisor = supervision.map(|task| runtime.block_on(task)).transpose()?;
    if let Some(supervisor) = supervisor.as_ref().filter(|_| !options.no_drain) {
        runtime.block_on(supervisor.query_stored_cells(Instant::now()));
    }
    let mut measurements = monitor.finish()?;
    measurements.verdict = verdict;
    fleet.disconnect_all();
    if let (Some(supervisor), Some(directory)) = (supervisor, &options.dir) {
        measurements.errors = runtime.block_on(supervisor.stop_cluster(directory));
        fleet.build_ground_truth().save(directory)?;
    }
    measurements.errors.extend(truncate_errors(device_errors));
    measurements.write_report(&options.report)?;
    // Freeing every device would take seconds.
    runtime.shutdown_background();
    Ok(measurements)
}

fn load_workload(options: &RunOptions) -> anyhow::Result<Workload> {
    let RunOptions {
        workload: path,
        rate_scale,
        ..
    } = options;
    let mut workload = Workload::load(path)?;
    ensure!(
        rate_scale.is_finite() && *rate_scale > 0.0,
        "--rate-scale {rate_scale} is not a positive number"
    );
    workload
        .phases
        .iter_mut()
        .for_each(|phase| phase.rate *= rate_scale);
    workload
        .validate()
        .with_context(|| format!("{path:?} with --rate-scale {rate_scale}"))?;
    if options.relay.is_some()
        && !options.external_node_events
        && let Some(index) = workload
            .events
            .iter()
            .position(|event| event.kind.acts_on_nodes())
    {
        bail!(
            "{path:?}: event[{index}] acts on relay nodes, which --relay gives no control over; \
             pass --external-node-events if something else carries it out"
        );
    }
    Ok(workload)
}

fn check_file_limit(device_count: u64) -> anyhow::Result<()> {
    let file_limit = sorrel_net::process::raise_open_file_limit()
        .context("cannot raise the limit of open files")?;
    ensure!(
        device_count + RESERVED_FILE_COUNT <= file_limit,
        "{device_count} devices need one file descriptor each, but the limit is {file_limit}; \
         raise it (ulimit -n) or split the run with --relay and --partition"
    );
    Ok(())
}

fn create_output_file(path: &Path) -> anyhow::Result<File> {
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| File::create(path))
        .with_context(|| format!("cannot write {path:?}"))
}

fn build_runtime(options: &RunOptions) -> anyhow::Result<Runtime> {
    let server_cpus: Vec<_> = options
        .relay_cpus
        .iter()
        .chain(&options.gateway_cpus)
        .flat_map(|list| list.0.clone())
        .collect();
    cpus::avoid_cpus(&server_cpus).context("cannot set the CPU affinity")?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = options.threads {
        builder.worker_threads(thread_count.get());
    }
    Ok(builder.enable_all().build()?)
}

fn list_watched_processes(options: &RunOptions) -> Vec<(Role, u32)> {
    let nodes = options.relay_pid.iter().map(|pid| (Role::Relay, *pid));
    nodes
        .chain(options.gateway_pid.iter().map(|pid| (Role::Gateway, *pid)))
        .collect()
}

fn choose_start(start_at: Option<u32>) -> anyhow::Result<Instant> {
    let Some(unix_seconds) = start_at else {
        return Ok(Instant::now() + START_DELAY);
    };
    match (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into()))
        .duration_since(SystemTime::now())
    {
        Ok(delay) => {
            eprintln!("starting in {delay:.1?}");
            Ok(Instant::now() + delay)
        }
        Err(error) => bail!(
            "enrolment ended {:.1?} after --start-at {unix_seconds}",
            error.duration()
        ),
    }
}

fn truncate_errors(mut errors: Vec<String>) -> Vec<String> {
    if errors.len() > MAX_DEVICE_ERROR_COUNT {
        let omitted_count = errors.drain(MAX_DEVICE_ERROR_COUNT..).len();
        errors.push(format!("{omitted_count} more device errors"));
    }
    errors
}
