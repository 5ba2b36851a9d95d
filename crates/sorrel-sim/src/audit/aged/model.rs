//! Audits an aged store that would be too large to write: 100,000 mailboxes with a week of traffic
//! are 400 GB per node. The store's own merge policy decides the runs, and the cells are only
//! counted. It models a snapshot of running nodes, logs included.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rayon::prelude::*;
use sorrel_store::inspect::{LayerSize, MergeSchedule, Pressure};
use sorrel_store::{ShardId, StoreOptions};
use sorrel_wire::CELL_BYTES;

use super::{AgedOptions, Group, SHARD_COUNT, Sleeper};
use crate::audit::evidence::{EntryCounts, Evidence, Partition};
use crate::audit::scoring::Mailboxes;
use crate::audit::{AuditReport, score_evidence};
use crate::workload::{SeededRng, derive_rng};

/// One node's files at the snapshot.
struct NodeFiles {
    /// Per shard and run, oldest first: the time of the last checkpoint that the run includes.
    run_times: Vec<Vec<f64>>,
    last_checkpoint_time: f64,
}

/// Attacks the modeled files. Only the operator's figures mean anything, because there are no bytes.
pub fn audit_model(options: &AgedOptions) -> Result<AuditReport> {
    let mailboxes = Mailboxes::new(&options.build_ground_truth());
    let layout = options.build_store_config().layout;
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
    let shard_bytes_per_second =
        cell_count as f64 * CELL_BYTES as f64 / options.get_end_time() / f64::from(SHARD_COUNT);

    let mut evidence = Evidence::default();
    for node_index in 0..options.node_count {
        let files = simulate_node(
            options,
            shard_bytes_per_second,
            &mut derive_rng(options.seed, "aged model", node_index.into()),
        );
        let inspect_group = |group: Group| {
            group.sleepers.each_ref().map(|sleeper| {
                let shard_index = usize::from(layout.get_shard(&sleeper.mailbox_id).0);
                let logged_blobs =
                    group.blobs.iter().rev().take_while(|blob| {
                        blob.0 > files.last_checkpoint_time.max(sleeper.sleep_time)
                    });
                let logged_times: Vec<_> = logged_blobs.map(|blob| blob.0).collect();
                (
                    mailboxes.indexes[&sleeper.mailbox_id],
                    shard_index,
                    count_cells(&group, sleeper, &files.run_times[shard_index]),
                    logged_times,
                )
            })
        };
        let sleepers: Vec<_> = generate_groups().flat_map_iter(inspect_group).collect();
        let create_partition = |file_times| Partition {
            file_times,
            ..Partition::default()
        };
        let mut partitions: Vec<_> = files.run_times.into_iter().map(create_partition).collect();
        let mut log = Vec::new();
        for (mailbox, shard_index, counts, logged_times) in sleepers {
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
    let first_time = rng.random_range(0.0..interval);
    let times = (0..).map(|index| first_time + f64::from(index) * interval);
    let checkpoint_times: Vec<_> = times
        .take_while(|time| *time < options.get_end_time())
        .collect();
    let flush_bytes = (shard_bytes_per_second * interval) as u64;
    let live_bytes = (shard_bytes_per_second * options.release_after.as_secs_f64()) as u64;
    let pressure = Pressure {
        shard_count: options.node_shard_count,
        ..Pressure::default()
    };
    let simulate_runs = |shard_index| {
        let shard = ShardId(shard_index as u16);
        let schedule = MergeSchedule::new(
            &options.build_store_config(),
            &StoreOptions::default(),
            shard,
        );
        simulate_shard(
            schedule,
            &checkpoint_times,
            flush_bytes,
            live_bytes,
            pressure,
        )
    };
    NodeFiles {
        run_times: (0..SHARD_COUNT).map(simulate_runs).collect(),
        last_checkpoint_time: checkpoint_times.last().copied().unwrap_or_default(),
    }
}

/// Releases keep the live data at `live_bytes`, and the rest is garbage.
fn simulate_shard(
    mut schedule: MergeSchedule,
    checkpoint_times: &[f64],
    flush_bytes: u64,
    live_bytes: u64,
    pressure: Pressure,
) -> Vec<f64> {
    let (mut runs, mut times): (Vec<LayerSize>, _) = (Vec::new(), Vec::new());

    for &time in checkpoint_times {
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
            runs.push(LayerSize {
                disk_bytes: input_bytes.min(live_bytes),
                level: plan.level,
                is_in_shared_file: false,
            });
            times.drain(plan.start..times.len() - 1);
        }
    }
    times
}

/// The oldest run lacks what had been released when it was written.
fn count_cells(group: &Group, sleeper: &Sleeper, run_times: &[f64]) -> Vec<EntryCounts> {
    let mut counts = vec![EntryCounts::default(); run_times.len()];
    let start_time = sleeper.sleep_time.max(
        run_times
            .first()
            .map_or(0.0, |time| time - sleeper.retention),
    );
    for &(time, cell_count) in group.blobs.iter().filter(|blob| blob.0 > start_time) {
        if let Some(counts) = counts.get_mut(run_times.partition_point(|run_time| *run_time < time))
        {
            counts.cell_count += cell_count;
        }
    }
    counts
}
