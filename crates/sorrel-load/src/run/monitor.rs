//! The thread that aggregates samples, reads resource usage and prints progress.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::File,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::Context;
use sorrel::output::print_note;
use sorrel_workload::history::HistoryWriter;
use sysinfo::{Networks, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::recorder::{Record, Recorder};
use crate::report::{Counter, Gauge, Latency, Measurements, SystemSample, Usage};

/// Also the most CPU time per core that goes uncounted when a process is killed.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// What a watched process does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Relay,
    Gateway,
    Generator,
}

/// What a monitor measures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum MonitorScope {
    /// This process's devices, the watched processes and the loopback interface.
    WholeRun,
    /// The same without the loopback interface, which merged reports would count repeatedly.
    Generator,
    /// Only the watched processes.
    Servers,
}

/// What other threads publish for the monitor.
pub(super) struct MonitorInputs {
    pub recorder: Arc<Recorder>,
    pub connected_count: AtomicU64,
    /// The relay nodes and gateways that run now.
    pub processes: Mutex<Vec<(Role, u32)>>,
    /// Results of cluster status queries, with the time of each.
    pub stored_cell_counts: Mutex<Vec<(Instant, u64)>>,
}

pub(super) struct MonitorHandle {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<anyhow::Result<(Measurements, HistoryTail)>>,
}

/// The history file after the measurements have ended.
pub(super) struct HistoryTail {
    inputs: Arc<MonitorInputs>,
    file: Option<HistoryWriter>,
}

pub(super) struct Monitor {
    inputs: Arc<MonitorInputs>,
    measurements: Measurements,
    history_file: Option<HistoryWriter>,
    start: Instant,
    system: System,
    scope: MonitorScope,
    networks: Option<Networks>,
    /// CPU milliseconds and written bytes of each process at the previous tick.
    previous_totals: HashMap<u32, (u64, u64)>,
    printed_window_count: usize,
}

impl MonitorInputs {
    pub fn new(keeps_observations: bool, processes: Vec<(Role, u32)>) -> Self {
        Self {
            recorder: Arc::new(Recorder::new(keeps_observations)),
            connected_count: AtomicU64::new(0),
            processes: Mutex::new(processes),
            stored_cell_counts: Mutex::default(),
        }
    }
}

impl Monitor {
    /// Starts the thread. Samples from before `start` are discarded.
    pub fn spawn(
        inputs: Arc<MonitorInputs>,
        measurements: Measurements,
        history_file: Option<File>,
        start: Instant,
        scope: MonitorScope,
    ) -> anyhow::Result<MonitorHandle> {
        let monitor = Self {
            inputs,
            measurements,
            history_file: (history_file.map(HistoryWriter::new)).transpose()?,
            start,
            system: System::new()?,
            scope,
            networks: (scope == MonitorScope::WholeRun)
                .then(Networks::new_with_refreshed_list)
                .transpose()?,
            previous_totals: HashMap::new(),
            printed_window_count: 0,
        };
        let (stop_sender, stop_receiver) = mpsc::channel();
        Ok(MonitorHandle {
            stop_sender,
            thread: std::thread::spawn(move || monitor.run(stop_receiver)),
        })
    }

    fn run(
        mut self,
        stop_receiver: mpsc::Receiver<()>,
    ) -> anyhow::Result<(Measurements, HistoryTail)> {
        for tick_index in 0u32.. {
            let timeout =
                (self.start + TICK_INTERVAL * tick_index).saturating_duration_since(Instant::now());
            let is_last = stop_receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout);
            let samples = self.read_usage();
            // The first reading is the baseline. The others belong to the interval that they end.
            if tick_index > 0 {
                let elapsed = self.start.elapsed().saturating_sub(TICK_INTERVAL / 2);
                for sample in samples {
                    self.measurements.record_system_sample(elapsed, sample);
                }
            }
            self.collect_records()
                .context("cannot write the history file")?;
            if is_last {
                break;
            }
            if self.scope != MonitorScope::Servers {
                self.print_progress();
            }
        }
        self.measurements.set_end(self.start.elapsed());
        let tail = HistoryTail {
            inputs: self.inputs,
            file: self.history_file,
        };
        Ok((self.measurements, tail))
    }

    fn collect_records(&mut self) -> std::io::Result<()> {
        for record in self.inputs.recorder.take_records() {
            match (record, &mut self.history_file) {
                (
                    Record::Sample {
                        at,
                        cohort_index,
                        sample,
                    },
                    _,
                ) if at >= self.start => {
                    self.measurements.record_device_sample(
                        at - self.start,
                        cohort_index.into(),
                        sample,
                    );
                }
                (Record::Observation { group, observation }, Some(file)) => {
                    file.write_observation(group, &observation)?;
                }
                _ => {}
            }
        }
        for (at, cell_count) in self.inputs.stored_cell_counts.lock().unwrap().drain(..) {
            let sample = SystemSample::Gauge(Gauge::RelayStoredCells, cell_count);
            self.measurements
                .record_system_sample(at - self.start, sample);
        }
        self.history_file
            .as_mut()
            .map_or(Ok(()), HistoryWriter::flush)
    }

    fn read_usage(&mut self) -> Vec<SystemSample> {
        let mut processes = self.inputs.processes.lock().unwrap().clone();
        if self.scope != MonitorScope::Servers {
            processes.push((Role::Generator, std::process::id()));
        }
        let pids: Vec<_> = processes
            .iter()
            .map(|(_, pid)| Pid::from_u32(*pid))
            .collect();
        let refresh_kind = ProcessRefreshKind::nothing()
            .without_tasks()
            .with_cpu()
            .with_memory()
            .with_disk_usage();
        self.system
            .refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, refresh_kind);

        let connected_count = self.inputs.connected_count.load(Ordering::Relaxed);
        let mut samples = vec![SystemSample::Gauge(
            Gauge::ConnectedDevices,
            connected_count,
        )];
        let mut memory_bytes = enum_map::EnumMap::<Gauge, Option<u64>>::default();
        for (role, pid) in processes {
            let Some(process) = self.system.process(Pid::from_u32(pid)) else {
                continue;
            };
            let totals = (
                process.accumulated_cpu_time(),
                process.disk_usage().total_written_bytes,
            );
            let previous = self.previous_totals.insert(pid, totals).unwrap_or_default();
            let (cpu_usage, memory_gauge) = match role {
                Role::Relay => (Usage::RelayCpuS, Gauge::RelayMemoryBytes),
                Role::Gateway => (Usage::GatewayCpuS, Gauge::GatewayMemoryBytes),
                Role::Generator => (Usage::GeneratorCpuS, Gauge::GeneratorMemoryBytes),
            };
            samples.push(SystemSample::Usage(
                cpu_usage,
                totals.0.saturating_sub(previous.0) as f64 / 1e3,
            ));
            if role == Role::Relay {
                samples.push(SystemSample::Usage(
                    Usage::RelayWrittenBytes,
                    totals.1.saturating_sub(previous.1) as f64,
                ));
            }
            *memory_bytes[memory_gauge].get_or_insert_default() += process.memory();
        }
        samples.extend(
            memory_bytes
                .into_iter()
                .filter_map(|(gauge, level)| Some(SystemSample::Gauge(gauge, level?))),
        );
        if let Some(networks) = &mut self.networks {
            networks.refresh(false);
            let loopback = ["lo", "lo0"]
                .iter()
                .find_map(|name| networks.get(OsStr::new(name)));
            samples.extend(
                loopback.map(|data| {
                    SystemSample::Usage(Usage::LoopbackBytes, data.transmitted() as f64)
                }),
            );
        }
        samples
    }

    /// Prints each window once it has ended. Its slowest samples may still be outstanding.
    fn print_progress(&mut self) {
        let windows = &self.measurements.windows;
        while let [window, _, ..] = &windows[self.printed_window_count..] {
            let figures = window.combine_cohorts();
            let get_p99_ms = |latency| figures.combine_sizes(latency).get_quantile_ms(0.99);
            print_note(format_args!(
                "{:>5} s: {} connected, {} sends, {} confirmed, {} received; p99 so far: confirm {:.1} ms, deliver {:.1} ms",
                window.start_s + window.duration_s,
                window.system.gauges[Gauge::ConnectedDevices].unwrap_or_default(),
                figures.counts[Counter::Sends],
                figures.counts[Counter::Confirmed],
                figures.counts[Counter::Received],
                get_p99_ms(Latency::Confirm),
                get_p99_ms(Latency::Deliver),
            ));
            self.printed_window_count += 1;
        }
    }
}

impl MonitorHandle {
    /// Collects the remaining samples and returns the result.
    pub fn finish(self) -> anyhow::Result<(Measurements, HistoryTail)> {
        drop(self.stop_sender);
        self.thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl HistoryTail {
    /// Appends the observations since [`MonitorHandle::finish`], so that the file covers the verdict.
    pub fn write_observations(self) -> std::io::Result<()> {
        let Some(mut file) = self.file else {
            return Ok(());
        };
        for record in self.inputs.recorder.take_records() {
            if let Record::Observation { group, observation } = record {
                file.write_observation(group, &observation)?;
            }
        }
        file.flush()
    }
}
