//! What a run measured, in a form that can be merged across processes and rendered as a report.

mod figures;
mod histogram;
mod json;
mod summary;

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

pub use figures::{
    Counter, DeviceFigures, DeviceSample, Gauge, Latency, MAX_SMALL_BLOB_BYTES, SizeClass,
    SystemFigures, SystemSample, Usage,
};
pub use histogram::LatencyHistogram;

use crate::{
    history::Verdict,
    workload::{Partition, Workload},
};

const REPORT_VERSION: u32 = 1;
/// The length of a window in seconds.
pub const WINDOW_S: f64 = 5.0;
const NON_COHORT_NAME: &str = "non-cohort";

/// Everything that one or more generator processes measured in one run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Measurements {
    /// A digest of the scaled workload; only parts of the same workload merge.
    pub workload_digest: String,
    /// The parts of the population that are included.
    pub partitions: Vec<Partition>,
    /// The number of initial devices in those parts.
    pub device_count: u64,
    /// The workload's cohorts, then the non-cohort groups.
    pub cohort_names: Vec<String>,
    /// The checker's verdict.
    pub verdict: Verdict,
    /// Failures other than violations, such as a node that exited by itself.
    pub errors: Vec<String>,
    /// In file order.
    pub phases: Vec<Period>,
    /// Absent with `--no-drain`.
    pub drain: Option<Period>,
    /// Consecutive 5-second periods, the drain included.
    pub windows: Vec<Period>,
}

/// The figures of one interval of the run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Period {
    /// The label.
    pub name: String,
    /// Seconds from the start of the first phase.
    pub start_s: f64,
    /// The length.
    pub duration_s: f64,
    /// One entry per cohort name; a window has one entry for all devices.
    pub cohorts: Vec<DeviceFigures>,
    /// Resource usage.
    pub system: SystemFigures,
}

impl Measurements {
    /// Returns empty measurements of `partition`.
    pub fn new(workload: &Workload, partition: Partition, device_count: u64) -> Self {
        let cohort_names = workload.cohorts.iter().map(|cohort| cohort.name.clone());
        let cohort_names: Vec<_> = cohort_names.chain([NON_COHORT_NAME.to_owned()]).collect();
        let mut end_s = 0.0;
        let phases = workload.phases.iter().map(|phase| {
            let period = Period::new(&phase.name, end_s, phase.duration_s, cohort_names.len());
            end_s += phase.duration_s;
            period
        });
        Self {
            workload_digest: blake3::hash(format!("{workload:?}").as_bytes()).to_string(),
            partitions: vec![partition],
            device_count,
            verdict: Verdict::default(),
            errors: Vec::new(),
            phases: phases.collect(),
            drain: Some(Period::new("drain", end_s, 0.0, cohort_names.len())),
            windows: Vec::new(),
            cohort_names,
        }
    }

    /// Adds a sample of a device of the cohort with index `cohort_index`, at `elapsed` into the run.
    pub fn record_device_sample(
        &mut self,
        elapsed: Duration,
        cohort_index: usize,
        sample: DeviceSample,
    ) {
        let (window, phase) = self.find_periods(elapsed);
        window.cohorts[0].record(sample);
        if let Some(phase) = phase {
            phase.cohorts[cohort_index].record(sample);
        }
    }

    /// Adds a sample of the system at `elapsed` into the run.
    pub fn record_system_sample(&mut self, elapsed: Duration, sample: SystemSample) {
        let (window, phase) = self.find_periods(elapsed);
        window.system.record(sample);
        if let Some(phase) = phase {
            phase.system.record(sample);
        }
    }

    /// Cuts the drain and the last window off at `elapsed`.
    pub fn set_end(&mut self, elapsed: Duration) {
        let end_s = elapsed.as_secs_f64();
        if let Some(drain) = &mut self.drain {
            drain.duration_s = (end_s - drain.start_s).max(0.0);
        }
        if let Some(window) = self.windows.last_mut() {
            window.duration_s = (end_s - window.start_s).clamp(0.0, WINDOW_S);
        }
    }

    /// Returns true if there is neither a violation nor an error.
    pub fn is_successful(&self) -> bool {
        self.verdict.is_clean() && self.errors.is_empty()
    }

    /// Writes the JSON report. That of a partial run also holds the histograms, for [`Self::merge_reports`].
    pub fn write_report(&self, path: &Path) -> anyhow::Result<()> {
        fs::write(path, format!("{:#}\n", json::render_report(self)))
            .with_context(|| format!("cannot write report {}", path.display()))
    }

    /// Combines the reports of all partitions of one run.
    pub fn merge_reports(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut merged: Option<Self> = None;
        for path in paths {
            let mut merge_report = || {
                let part = Self::read_partial_report(path)?;
                match &mut merged {
                    Some(merged) => merged.merge(part)?,
                    None => merged = Some(part),
                }
                anyhow::Ok(())
            };
            merge_report().with_context(|| format!("cannot merge report {}", path.display()))?;
        }
        let merged = merged.context("no report to merge")?;
        let missing = merged.list_missing_partitions();
        ensure!(
            missing.is_empty(),
            "the reports of partitions {missing:?} are missing"
        );
        Ok(merged)
    }

    fn read_partial_report(path: &Path) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct PartialReport {
            version: u32,
            measurements: Option<Measurements>,
        }
        let PartialReport {
            version,
            measurements,
        } = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(
            version == REPORT_VERSION,
            "version={version} is not {REPORT_VERSION}"
        );
        match measurements {
            Some(measurements) if measurements.partitions.len() == 1 => Ok(measurements),
            _ => bail!("it is not the report of one partition of a split run"),
        }
    }

    fn list_missing_partitions(&self) -> Vec<u32> {
        (0..self.partitions[0].count)
            .filter(|index| {
                self.partitions
                    .iter()
                    .all(|partition| partition.index != *index)
            })
            .collect()
    }

    fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let Partition { index, count } = other.partitions[0];
        ensure!(
            other.workload_digest == self.workload_digest,
            "it ran another workload or --rate-scale"
        );
        let expected_count = self.partitions[0].count;
        ensure!(
            count == expected_count,
            "it is one of {count} partitions, not of {expected_count}"
        );
        ensure!(
            !self.partitions.contains(&other.partitions[0]),
            "partition {index}/{count} is given twice"
        );
        ensure!(
            self.drain.is_some() == other.drain.is_some(),
            "only some partitions ran with --no-drain"
        );
        self.partitions.extend(other.partitions);
        self.device_count += other.device_count;
        self.verdict.merge(&other.verdict);
        self.errors.extend(other.errors);
        let other_periods = other
            .phases
            .iter()
            .chain(&other.drain)
            .chain(&other.windows);
        let periods = self
            .phases
            .iter_mut()
            .chain(&mut self.drain)
            .chain(&mut self.windows);
        periods
            .zip(other_periods)
            .for_each(|(period, other)| period.merge(other));
        self.windows
            .extend(other.windows.into_iter().skip(self.windows.len()));
        Ok(())
    }

    /// Returns the window and the phase or drain that contain `elapsed`.
    fn find_periods(&mut self, elapsed: Duration) -> (&mut Period, Option<&mut Period>) {
        let elapsed_s = elapsed.as_secs_f64();
        let window_index = (elapsed_s / WINDOW_S) as usize;
        for index in self.windows.len()..=window_index {
            let start_s = index as f64 * WINDOW_S;
            self.windows
                .push(Period::new(&format!("{start_s} s"), start_s, WINDOW_S, 1));
        }
        let phase = self
            .phases
            .iter_mut()
            .find(|phase| elapsed_s < phase.start_s + phase.duration_s);
        (
            &mut self.windows[window_index],
            phase.or(self.drain.as_mut()),
        )
    }
}

impl Period {
    fn new(name: &str, start_s: f64, duration_s: f64, cohort_count: usize) -> Self {
        Self {
            name: name.to_owned(),
            start_s,
            duration_s,
            cohorts: vec![DeviceFigures::default(); cohort_count],
            system: SystemFigures::default(),
        }
    }

    /// Returns the figures of all devices.
    pub fn combine_cohorts(&self) -> DeviceFigures {
        let mut total = DeviceFigures::default();
        self.cohorts.iter().for_each(|cohort| total.merge(cohort));
        total
    }

    /// Returns the sum of `usages` divided by the number of sends, if all were measured and there was a send.
    pub fn compute_usage_per_send(&self, usages: &[Usage]) -> Option<f64> {
        let send_count: u64 = self
            .cohorts
            .iter()
            .map(|cohort| cohort.counts[Counter::Sends])
            .sum();
        let total: Option<f64> = usages.iter().map(|usage| self.system.usage[*usage]).sum();
        total
            .filter(|_| send_count > 0)
            .map(|total| total / send_count as f64)
    }

    /// Returns the sends per CPU second of relay nodes and gateways together.
    pub fn compute_sends_per_core_s(&self) -> Option<f64> {
        let cpu_s = self.compute_usage_per_send(&[Usage::RelayCpuS, Usage::GatewayCpuS])?;
        (cpu_s > 0.0).then(|| cpu_s.recip())
    }

    fn merge(&mut self, other: &Self) {
        self.duration_s = self.duration_s.max(other.duration_s);
        self.system.merge(&other.system);
        self.cohorts
            .iter_mut()
            .zip(&other.cohorts)
            .for_each(|(cohort, other)| cohort.merge(other));
    }
}
