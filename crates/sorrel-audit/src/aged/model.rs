//! Audits an aged store that would be too large to write: 100,000 mailboxes with a week of traffic
//! are 400 GB per node. The store's own merge policy decides the runs, and the cells are only
//! counted. It models a snapshot of running nodes, logs included.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rayon::prelude::*;
use sorrel_store::StoreOptions;
use sorrel_store::inspect::{
    INTERVAL_SHARES, LayerSize, MAX_LEVEL, MIN_STAGGERED_BYTES, MergeSchedule, Pressure,
};
use sorrel_wire::{CELL_BYTES, MailboxId};
use sorrel_workload::{SeededRng, derive_rng};

use super::{AgedOptions, Group, Mailbox};
use crate::evidence::{EntryCounts, Evidence, Partition, RecordKind, RecordSighting};
use crate::scoring::Mailboxes;
use crate::{AuditReport, MergeCost, score_evidence};

/// One node's files at the snapshot.
struct NodeFiles {
    /// Per shard and run, oldest first: the time of the last checkpoint that the run includes.
    run_times: Vec<Vec<f64>>,
    last_checkpoint_time: f64,
    /// The mean of the shards.
    merge_cost: MergeCost,
}

/// Attacks the modeled files. Only the operator's figures mean anything, because there are no bytes.
pub fn audit_model(options: &AgedOptions) -> Result<AuditReport> {
    let mailboxes = Mailboxes::new(&options.build_ground_truth());
    let layout = options.layout;
    let generate_groups = || {
        (0..options.group_count)
            .into_par_iter()
            .map(|index| options.generate_group(index))
    };
    let cell_count: u64 = generate_groups()
        .map(|group| {
            2 * group
                .blobs
                .iter()
                .map(|blob| u64::from(blob.1))
                .sum::<u64>()
        })
        .sum();
    let shard_bytes_per_second = cell_count as f64 * CELL_BYTES as f64
        / options.get_end_time()
        / layout.get_shard_count() as f64;

    let (mut evidence, mut merge_cost) = (Evidence::default(), None);
    for node_index in 0..options.node_count {
        let files = simulate_node(
            options,
            shard_bytes_per_second,
            &mut derive_rng(options.seed, "aged model", node_index.into()),
        );
        merge_cost = Some(files.merge_cost);
        let get_shard_index = |mailbox_id| usize::from(layout.get_shard(&mailbox_id).0);
        let inspect_group = |group: Group| {
            let inspect_mailbox = |mailbox: &Mailbox| {
                let shard_index = get_shard_index(mailbox.id);
                let times = group.list_blobs(mailbox).rev().map(|blob| blob.0);
                let logged_times: Vec<_> = times
                    .take_while(|time| *time > files.last_checkpoint_time)
                    .collect();
                let counts = count_cells(&group, mailbox, &files.run_times[shard_index]);
                (
                    mailboxes.indexes[&mailbox.id],
                    shard_index,
                    counts,
                    logged_times,
                )
            };
            Vec::from_iter(group.mailboxes.iter().map(inspect_mailbox))
        };
        let dormant_devices: Vec<_> = generate_groups().flat_map_iter(inspect_group).collect();
        for group in (0..options.group_count).map(|index| options.generate_epochs(index)) {
            for (mailbox_id, kind, time) in list_records(&group) {
                let run_times = &files.run_times[get_shard_index(mailbox_id)];
                if let Some(&run_time) = run_times.iter().find(|run_time| **run_time >= time) {
                    let sighting = RecordSighting::new(kind, run_time, run_times);
                    evidence
                        .records
                        .push((mailboxes.indexes[&mailbox_id], sighting));
                }
            }
        }
        let create_partition = |file_times| Partition {
            file_times,
            ..Partition::default()
        };
        let mut partitions: Vec<_> = files.run_times.into_iter().map(create_partition).collect();
        let mut log = Vec::new();
        for (mailbox, shard_index, counts, logged_times) in dormant_devices {
            if counts.iter().any(|counts| counts.cell_count > 0) {
                partitions[shard_index].counts.insert(mailbox, counts);
            }
            log.extend(logged_times.into_iter().map(|time| (time, mailbox)));
        }
        log.sort_by(|left, right| left.0.total_cmp(&right.0));
        evidence
            .streams
            .push(log.into_iter().map(|entry| entry.1).collect());
        evidence.partitions.extend(partitions);
    }
    let logged_append_count = evidence
        .streams
        .iter()
        .map(|stream| stream.len() as u64)
        .sum();
    let report = AuditReport {
        logged_append_count,
        merge_cost,
        ..AuditReport::default()
    };
    score_evidence(
        &mailboxes,
        evidence.list_seen_mailboxes(),
        &Evidence::default(),
        &evidence,
        report,
    )
}

fn simulate_node(
    options: &AgedOptions,
    shard_bytes_per_second: f64,
    rng: &mut SeededRng,
) -> NodeFiles {
    let interval = StoreOptions::default().checkpoint_interval.as_secs_f64();
    let shard_count = (options.node_shard_count).unwrap_or(options.layout.get_shard_count() as u32);
    let flush_bytes_per_second = shard_bytes_per_second * f64::from(shard_count);
    let min_gap = (MIN_STAGGERED_BYTES as f64 / flush_bytes_per_second).min(interval);
    let first_time = rng.random_range(0.0..interval);
    let times = std::iter::successors(Some(first_time), |time| {
        Some(time + min_gap.max(interval * rng.random_range(INTERVAL_SHARES)))
    });
    let checkpoint_times: Vec<_> = times
        .take_while(|time| *time < options.get_end_time())
        .collect();
    let mean_gap = options.get_end_time() / checkpoint_times.len().max(1) as f64;
    let flush_bytes = (shard_bytes_per_second * mean_gap) as u64;
    let live_bytes = (shard_bytes_per_second * options.release_after.as_secs_f64()) as u64;
    let full_bytes = live_bytes * u64::from(options.full_mailbox_factor);
    let pressure = Pressure {
        shard_count,
        flush_bytes_per_second,
        ..Pressure::default()
    };
    let simulate_runs = |shard| {
        let schedule = MergeSchedule::new(
            &options.build_store_config(),
            &StoreOptions::default(),
            shard,
        );
        simulate_shard(
            schedule,
            &checkpoint_times,
            flush_bytes,
            (live_bytes, full_bytes),
            pressure,
        )
    };
    let shards = Vec::from_iter(options.layout.list_shards());
    let (run_times, costs): (_, Vec<_>) = shards.into_par_iter().map(simulate_runs).unzip();
    let compute_mean = |get_value: fn(&MergeCost) -> f64| {
        costs.iter().map(get_value).sum::<f64>() / costs.len() as f64
    };
    NodeFiles {
        run_times,
        merge_cost: MergeCost {
            rewrite_count: compute_mean(|cost| cost.rewrite_count),
            layer_count: compute_mean(|cost| cost.layer_count),
        },
        last_checkpoint_time: checkpoint_times.last().copied().unwrap_or_default(),
    }
}

/// The shard starts with `full_bytes`. Releases keep the other live data at `released_bytes`, and
/// the rest is garbage. The cost is that of the second half of the time, in which the shard is full.
fn simulate_shard(
    mut schedule: MergeSchedule,
    checkpoint_times: &[f64],
    flush_bytes: u64,
    (released_bytes, full_bytes): (u64, u64),
    pressure: Pressure,
) -> (Vec<f64>, MergeCost) {
    let (mut runs, mut times): (Vec<LayerSize>, _) = (Vec::new(), Vec::new());
    let live_bytes = released_bytes + full_bytes;
    if full_bytes > 0 {
        runs.push(LayerSize {
            disk_bytes: full_bytes,
            level: MAX_LEVEL,
            is_in_shared_file: false,
        });
        times.push(0.0);
    }
    let (mut cost, first_full_index) = (MergeCost::default(), checkpoint_times.len() / 2);
    for (index, &time) in checkpoint_times.iter().enumerate() {
        let weight = f64::from(index >= first_full_index)
            / (checkpoint_times.len() - first_full_index) as f64;
        runs.push(LayerSize {
            disk_bytes: flush_bytes,
            level: 0,
            is_in_shared_file: true,
        });
        times.push(time);
        let total_bytes: u64 = runs.iter().map(|run| run.disk_bytes).sum();
        let garbage_bytes = total_bytes.saturating_sub(live_bytes);
        let now = Duration::from_secs_f64(time);
        if let Some(plan) = schedule.plan_merge(now, &runs, garbage_bytes, pressure) {
            let input_bytes: u64 = runs.drain(plan.start..).map(|run| run.disk_bytes).sum();
            let disk_bytes = input_bytes.min(live_bytes);
            cost.rewrite_count += weight * disk_bytes as f64 / flush_bytes.max(1) as f64;
            runs.push(LayerSize {
                disk_bytes,
                level: plan.level,
                is_in_shared_file: false,
            });
            times.drain(plan.start..times.len() - 1);
        }
        cost.layer_count += weight * runs.len() as f64;
    }
    (times, cost)
}

fn list_records(group: &Group) -> impl Iterator<Item = (MailboxId, RecordKind, f64)> {
    let of_dormant_devices =
        group
            .mailboxes
            .iter()
            .filter_map(|mailbox| match mailbox.seal_time.is_finite() {
                true => Some((mailbox.id, RecordKind::SealOrSlot, mailbox.seal_time)),
                false => (mailbox.has_token).then_some((
                    mailbox.id,
                    RecordKind::Tokens,
                    mailbox.start_time,
                )),
            });
    of_dormant_devices
        .chain((group.records.iter()).map(|(time, id, _)| (*id, RecordKind::SealOrSlot, *time)))
}

/// The oldest run lacks what had been released when it was written.
fn count_cells(group: &Group, mailbox: &Mailbox, run_times: &[f64]) -> Vec<EntryCounts> {
    let mut counts = vec![EntryCounts::default(); run_times.len()];
    let start_time = run_times
        .first()
        .map_or(0.0, |time| time - mailbox.retention);
    for (time, cell_count) in group.list_blobs(mailbox).filter(|blob| blob.0 > start_time) {
        if let Some(counts) = counts.get_mut(run_times.partition_point(|run_time| *run_time < time))
        {
            counts.cell_count += cell_count;
        }
    }
    counts
}
