//! `sorrel-sim run`: plays a workload with real devices against a real cluster.
//!
//! The calling thread plays the schedule. Each device is a task on a multi-threaded runtime, and
//! meets the scheduler and the history checker behind its group's mutex. One more thread aggregates.

mod cpus;
mod credits;
mod device;
mod drain;
mod enrolment;
mod fleet;
mod group;
mod host;
mod monitor;
mod observer;
mod options;
mod recorder;
mod session;
mod start;
mod storage;
mod supervisor;
mod tracker;

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use sorrel::output::print_note;
use sorrel_net::{
    device::GatewayConnector,
    process::{listen_for_shutdown, raise_open_file_limit},
};
use sorrel_workload::{Partition, Population, Schedule, Workload};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

pub use cpus::CpuList;
pub use enrolment::EnrolmentMode;
pub use host::{HostOptions, run_host};
pub use observer::RunObserver;
pub use options::RunOptions;
pub use start::StartOptions;

use crate::report::Measurements;
use device::DeviceContext;
use enrolment::Enrolment;
use fleet::Fleet;
use monitor::{Monitor, MonitorInputs, MonitorScope, Role};
use supervisor::Supervisor;

/// Starts the line of progress that says that enrolment has ended.
const ENROLLED_PREFIX: &str = "enrolled";

/// File descriptors for everything but device connections.
const RESERVED_FILE_COUNT: u64 = 256;

/// A report lists at most this many device errors.
const MAX_DEVICE_ERROR_COUNT: usize = 20;

/// The longest wait for the syncs that tell lost blobs from overdue ones.
const FINAL_SYNC_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs the workload and writes the report. A violation is a result, not an error.
///
/// Call it before the process starts any thread, because it may change the CPU affinity.
pub fn run_workload(options: &RunOptions) -> anyhow::Result<Measurements> {
    run_observed_workload(options, None)
}

/// Like [`run_workload`], with an `observer` of the devices' connections.
pub fn run_observed_workload(
    options: &RunOptions,
    observer: Option<Arc<dyn RunObserver>>,
) -> anyhow::Result<Measurements> {
    let workload = load_workload(options)?;
    let population = Population::generate(&workload);
    let partition = options.partition.unwrap_or(Partition::WHOLE);
    let device_count = partition
        .list_groups(&population)
        .map(|group| population.groups[group as usize].devices.len() as u64)
        .sum();
    let schedule = Schedule::new(&workload, &population, partition);
    let connection_limit =
        check_connection_limit(options, device_count, schedule.count_initially_online())?;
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
    prepare_report_file(&options.report)?;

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
    let url = match &observer {
        Some(observer) => observer.route_url(url)?,
        None => url,
    };
    let context = DeviceContext {
        observer: observer.clone(),
        runtime: runtime.handle().clone(),
        connector: GatewayConnector::new(url),
        is_foreground: options.foreground_devices,
        suspends_offline_devices: options.suspend_offline_devices,
        credit_source: options
            .issuer
            .as_deref()
            .map(credits::load_credit_source)
            .transpose()?,
        source_addresses: options.source_address.clone(),
        monitor_inputs: monitor_inputs.clone(),
    };
    print_note(format_args!("enrolling {device_count} devices"));
    let enrolment_start = Instant::now();
    let enrolment = Enrolment {
        context: &Arc::new(context),
        population: &population,
        schedule: &schedule,
        mode: options.enrolment,
    };
    let fleet = runtime.block_on(Fleet::enrol(enrolment, &workload, partition))?;
    print_note(format_args!(
        "{ENROLLED_PREFIX} in {:.1?}",
        enrolment_start.elapsed()
    ));

    if let Some(observer) = &observer {
        observer.start_recording()?;
    }
    let start = runtime.block_on(options.start.resolve_start())?;
    let stop = {
        let _guard = runtime.enter();
        cancel_on_shutdown()?
    };
    let mut measurements = Measurements::new(&workload, partition, device_count);
    measurements.is_part = options.partition.is_some();
    if options.no_drain {
        measurements.drain = None;
    }
    let scope = match supervisor {
        Some(_) => MonitorScope::WholeRun,
        None => MonitorScope::Generator,
    };
    let monitor = Monitor::spawn(monitor_inputs, measurements, history_file, start, scope)?;
    let finished = CancellationToken::new();
    let supervision = supervisor.map(|supervisor| {
        let (workload, end) = (workload.clone(), finished.clone().cancelled_owned());
        runtime.spawn(async move { supervisor.supervise(&workload, start, end).await })
    });

    let end = start + Duration::from_secs_f64(workload.get_duration_s());
    fleet.play_schedule(schedule, start, end, &stop);
    if !options.no_drain && !stop.is_cancelled() {
        let deadline = end + Duration::from_secs_f64(workload.drain_s);
        fleet.drain(device_count > connection_limit, deadline, &stop);
    }
    finished.cancel();
    let is_stopped = stop.is_cancelled();
    let (mut verdict, device_errors) = fleet.finish_run(!options.no_drain && !is_stopped);

    let supervisor = supervision.map(|task| runtime.block_on(task)).transpose()?;
    if let Some(supervisor) = supervisor.as_ref().filter(|_| !options.no_drain) {
        runtime.block_on(supervisor.query_stored_cells(Instant::now()));
    }
    let (mut measurements, history_tail) = monitor.finish()?;
    if verdict.violations.overdue > 0 {
        let timeout = FINAL_SYNC_TIMEOUT.min(Duration::from_secs_f64(workload.drain_s));
        fleet.classify_overdue_blobs(&mut verdict, Instant::now() + timeout, &stop);
    }
    history_tail
        .write_observations()
        .context("cannot write the history file")?;
    measurements.verdict = verdict;
    fleet.disconnect_all();
    if let (Some(supervisor), Some(directory)) = (supervisor, &options.dir) {
        let ground_truth = fleet.build_ground_truth(&supervisor.cluster.load_shard_key()?);
        measurements.errors = runtime.block_on(supervisor.stop_cluster(directory));
        ground_truth.save(directory)?;
    }
    if is_stopped {
        let message = "a signal ended the run, so undelivered blobs were not checked";
        measurements.errors.push(message.to_owned());
    }
    measurements.errors.extend(truncate_errors(device_errors));
    measurements.write_report(&options.report)?;
    // Freeing every device would take seconds.
    runtime.shutdown_background();
    Ok(measurements)
}

/// Returns a token that SIGINT and SIGTERM cancel.
fn cancel_on_shutdown() -> anyhow::Result<CancellationToken> {
    let (shutdown, stop) = (listen_for_shutdown()?, CancellationToken::new());
    let guard = stop.clone().drop_guard();
    tokio::spawn(async move {
        shutdown.await;
        drop(guard);
    });
    Ok(stop)
}

fn load_scaled_workload(path: &Path, rate_scale: f64) -> anyhow::Result<Workload> {
    let mut workload = Workload::load(path)?;
    ensure!(
        rate_scale.is_finite() && rate_scale > 0.0,
        "--rate-scale {rate_scale} is not a positive number"
    );
    workload
        .phases
        .iter_mut()
        .for_each(|phase| phase.rate *= rate_scale);
    workload
        .validate()
        .with_context(|| format!("{path:?} with --rate-scale {rate_scale}"))?;
    Ok(workload)
}

fn load_workload(options: &RunOptions) -> anyhow::Result<Workload> {
    let path = &options.workload;
    let mut workload = load_scaled_workload(path, options.rate_scale)?;
    workload.skips_outages = options.skip_outages;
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

/// Returns how many devices may be connected at once. It must cover all devices, or those that are
/// online in the steady state and one wave of the drain.
fn check_connection_limit(
    options: &RunOptions,
    device_count: u64,
    online_count: u64,
) -> anyhow::Result<u64> {
    let file_limit = raise_open_file_limit().context("cannot raise the limit of open files")?;
    let available_count = file_limit.saturating_sub(RESERVED_FILE_COUNT);
    let required_count = device_count.min(online_count + drain::WAVE_DEVICE_COUNT as u64);
    ensure!(
        required_count <= available_count,
        "{required_count} connected devices need one file descriptor each, but the limit is {file_limit}; \
         raise it (ulimit -n) or split the run with --relay and --partition"
    );
    Ok(available_count.min(options.max_connections.unwrap_or(u64::MAX)))
}

/// Fails before the run if the report is not writable, and leaves no earlier run's report.
fn prepare_report_file(path: &Path) -> anyhow::Result<()> {
    create_output_file(path)?;
    Ok(fs::remove_file(path)?)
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

fn truncate_errors(mut errors: Vec<String>) -> Vec<String> {
    if errors.len() > MAX_DEVICE_ERROR_COUNT {
        let omitted_count = errors.drain(MAX_DEVICE_ERROR_COUNT..).len();
        errors.push(format!("{omitted_count} more device errors"));
    }
    errors
}
