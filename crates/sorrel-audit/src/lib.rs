//! The storage audit: attacks that try to pair mailboxes of one group from what the nodes leave on
//! disk, scored against the ground truth.
//!
//! The *disk* attacker has every data directory and log, and is even told which mailbox IDs exist.
//! The *operator* has the node credentials too. Each attack names one suspected group mate per
//! mailbox, and the report takes the best attack, chosen with the ground truth.

pub mod aged;
mod attacks;
mod decrypted;
mod evidence;
mod raw_scan;
mod scoring;
pub mod timing;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use sorrel_load::ground_truth::GroundTruth;

use self::evidence::Evidence;
use self::scoring::{Mailboxes, Scorer};

const REPORT_VERSION: u32 = 1;
const NODE_DIRECTORY_PREFIX: &str = "node-";
const DATA_DIRECTORY_NAME: &str = "data";
const SECRETS_PATH: &str = "credentials/secrets.toml";

/// What an audit found. A precision is the share of stored mailboxes paired with a group mate.
#[derive(Debug, Clone, Default, Serialize)]
pub struct AuditReport {
    /// The best attack on the data directories and logs.
    pub disk_link_precision: f64,
    /// The best attack with the node credentials too.
    pub operator_link_precision: f64,
    /// The operator's best attack on the slots and mailboxes that have a record and no cell.
    pub record_link_precision: f64,
    /// The expected precision of random guesses.
    pub chance_precision: f64,
    /// Mailboxes that hold a cell.
    pub stored_mailbox_count: usize,
    /// The slots and mailboxes with only a record.
    pub record_only_count: usize,
    /// The random sample of the mailboxes with a cell that was attacked.
    pub target_count: usize,
    /// Bytes of data files, logs and metrics that were searched.
    pub scanned_bytes: u64,
    /// Occurrences of a mailbox ID in the clear in data files.
    pub data_id_count: u64,
    /// The same in logs and metrics.
    pub log_id_count: u64,
    /// Appends that the credentials reveal in write-ahead logs, in arrival order.
    pub logged_append_count: u64,
    /// The precision of each disk attack.
    pub disk_attacks: BTreeMap<String, f64>,
    /// The precision of each attack on the decrypted files.
    pub operator_attacks: BTreeMap<String, f64>,
    /// The same for `record_link_precision`.
    pub record_attacks: BTreeMap<String, f64>,
    /// Only of a modeled store.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merge_cost: Option<MergeCost>,
}

/// What the merge schedule costs in a full store.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct MergeCost {
    /// Bytes that merges write per flushed byte.
    pub rewrite_count: f64,
    /// Mean layers of a shard.
    pub layer_count: f64,
}

/// Audits the run in `directory`: its `node-*/data` directories, every `*.log` and `*.prom` file,
/// and the keys in `node-*/credentials`. The nodes must be stopped.
pub fn audit_directory(directory: &Path) -> Result<AuditReport> {
    let mailboxes = Mailboxes::new(&GroundTruth::load(directory)?);
    let node_directories = list_node_directories(directory)?;
    ensure!(
        !node_directories.is_empty(),
        "{} has no {NODE_DIRECTORY_PREFIX}*/{DATA_DIRECTORY_NAME} directory",
        directory.display()
    );
    let mut report = AuditReport::default();
    let disk_evidence =
        raw_scan::scan_directory(directory, &node_directories, &mailboxes, &mut report)?;
    let (operator_evidence, mut stored) = decrypted::read_nodes(&node_directories, &mailboxes)?;
    if stored.is_empty() {
        // Another storage engine: only its raw files say which mailboxes it holds.
        stored = disk_evidence.list_seen_mailboxes();
    }
    report.logged_append_count = operator_evidence
        .streams
        .iter()
        .map(|stream| stream.len() as u64)
        .sum();
    score_evidence(
        &mailboxes,
        stored,
        &disk_evidence,
        &operator_evidence,
        report,
    )
}

fn score_evidence(
    mailboxes: &Mailboxes,
    stored: Vec<u32>,
    disk_evidence: &Evidence,
    operator_evidence: &Evidence,
    report: AuditReport,
) -> Result<AuditReport> {
    ensure!(
        !stored.is_empty(),
        "no mailbox holds a cell, so there is nothing to attack; use `run --no-drain`"
    );
    let stored_mailbox_count = stored.len();
    let mut record_only: BTreeSet<_> = (operator_evidence.records.iter().map(|record| record.0))
        .chain(operator_evidence.record_streams.iter().flatten().copied())
        .collect();
    stored
        .iter()
        .for_each(|mailbox| _ = record_only.remove(mailbox));
    let record_only_count = record_only.len();
    let record_attacks = match record_only_count {
        0 => BTreeMap::new(),
        _ => attacks::run_attacks(
            operator_evidence,
            &Scorer::new(mailboxes, Vec::from_iter(record_only)),
        ),
    };
    let scorer = Scorer::new(mailboxes, stored);
    let disk_attacks = attacks::run_attacks(disk_evidence, &scorer);
    let operator_attacks = attacks::run_attacks(operator_evidence, &scorer);
    let find_best = |attacks: &BTreeMap<String, f64>| attacks.values().copied().fold(0.0, f64::max);
    Ok(AuditReport {
        disk_link_precision: find_best(&disk_attacks),
        operator_link_precision: find_best(&disk_attacks).max(find_best(&operator_attacks)),
        record_link_precision: find_best(&record_attacks),
        record_only_count,
        record_attacks,
        chance_precision: scorer.chance_precision,
        stored_mailbox_count,
        target_count: scorer.targets.len(),
        disk_attacks,
        operator_attacks,
        ..report
    })
}

fn list_node_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in directory
        .read_dir()
        .with_context(|| format!("cannot list {}", directory.display()))?
    {
        let entry = entry?;
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(NODE_DIRECTORY_PREFIX)
            && entry.path().join(DATA_DIRECTORY_NAME).is_dir()
        {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

impl AuditReport {
    /// Writes the report as JSON.
    pub fn write_json(&self, path: &Path) -> Result<()> {
        write_report(self, path)
    }
}

fn write_report(report: &impl Serialize, path: &Path) -> Result<()> {
    let report = sorrel::json::add_version(report, REPORT_VERSION);
    std::fs::write(path, serde_json::to_vec_pretty(&report)?)
        .with_context(|| format!("cannot write the report {}", path.display()))
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "stored_mailbox_count={} record_only_count={} data_id_count={} log_id_count={} logged_append_count={}",
            self.stored_mailbox_count,
            self.record_only_count,
            self.data_id_count,
            self.log_id_count,
            self.logged_append_count
        )?;
        if let Some(cost) = self.merge_cost {
            writeln!(
                formatter,
                "rewrite_count={:.1} layer_count={:.1}",
                cost.rewrite_count, cost.layer_count
            )?;
        }
        for (attacker, attacks) in [
            ("disk", &self.disk_attacks),
            ("operator", &self.operator_attacks),
            ("records", &self.record_attacks),
        ] {
            for (name, precision) in attacks {
                writeln!(
                    formatter,
                    "{attacker:<9}{name:<28}{:>7.2}%",
                    100.0 * precision
                )?;
            }
        }
        write!(
            formatter,
            "disk_link_precision={:.4} operator_link_precision={:.4} record_link_precision={:.4} chance_precision={:.4}",
            self.disk_link_precision,
            self.operator_link_precision,
            self.record_link_precision,
            self.chance_precision
        )
    }
}
