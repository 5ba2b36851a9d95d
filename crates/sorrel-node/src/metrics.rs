//! Prometheus metrics and the health endpoints. They expose only aggregates.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::reporter::Report;
use super::stages::{StageTimings, ThreadState};
use super::timings::{SharedTimings, Timings};
use sorrel_control::{ControlPlane, ControlRole};
use sorrel_net::metrics::Health;
use sorrel_relay::{DurationHistogram, NodeStatus, QueueStatus, QueueStatuses, WriteTimings};

/// `/live` fails once the node's thread has not finished a round for this long.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct StatusCollector {
    report: watch::Receiver<Report>,
    control: Arc<ControlPlane>,
    timings: SharedTimings,
    started_at: Instant,
}

/// While `/health` answers 200, a rolling restart may go on.
pub async fn serve_status(
    listener: TcpListener,
    report: watch::Receiver<Report>,
    timings: SharedTimings,
    control: Arc<ControlPlane>,
) {
    let mut registry = Registry::with_prefix("sorrel_node");
    registry.register_collector(Box::new(StatusCollector {
        report: report.clone(),
        control,
        timings,
        started_at: Instant::now(),
    }));
    let get_health = move || {
        let Report {
            status,
            published_at,
        } = &*report.borrow();
        Health {
            // A hung disk does not stop the rounds, and a restart would not cure it.
            is_live: status.is_none() || published_at.elapsed() < LIVENESS_TIMEOUT,
            // Other nodes and gateways must reach a node before it can catch up or form a majority.
            is_ready: status.is_some(),
            is_healthy: status.as_ref().is_some_and(NodeStatus::is_healthy),
        }
    };
    sorrel_net::metrics::serve_metrics(listener, registry, get_health).await;
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(status) = self.report.borrow().status.clone() else {
            return Ok(());
        };
        let control_gauges = list_control_gauges(self.control.get_role());
        let uptime_s = self.started_at.elapsed().as_secs();
        let uptime = ("uptime_seconds", "Time since the process started", uptime_s);
        let timings = self.timings.lock_timings().clone();
        let help = "Threads that serve links because the node's thread is busy";
        let link_threads = ("link_threads", help, timings.link_thread_count.into());
        for (name, help, value) in list_gauges(&status)
            .into_iter()
            .chain(list_queue_gauges(&status.queues))
            .chain(control_gauges)
            .chain([uptime, link_threads])
        {
            let gauge = ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        for (name, help, value) in list_counters(&status) {
            let counter = ConstCounter::new(value);
            counter.encode(encoder.encode_descriptor(
                name,
                help,
                None,
                counter.metric_type(),
            )?)?;
        }
        encode_timings(&timings, &mut encoder)?;
        encode_thread_times(&timings.stages, &mut encoder)?;
        encode_write_timings(&status.write_timings, &mut encoder)
    }
}

#[rustfmt::skip]
fn encode_timings(timings: &Timings, encoder: &mut DescriptorEncoder) -> fmt::Result {
    for (name, help, histogram) in [
        ("log_fsync_seconds", "Fsyncs of the log, which votes wait for", &timings.log_syncs),
        ("other_fsync_seconds", "Fsyncs of runs and manifests", &timings.other_syncs),
        ("read_seconds", "Reads that were allowed to wait for the disk", &timings.reads),
        ("round_seconds", "Work of the node's thread between two polls of its sockets", &timings.rounds),
        ("tick_seconds", "Scheduled length of a tick", &timings.stages.ticks),
        ("input_age_seconds", "Time from an input's arrival, estimated from the polls, until the node handles it", &timings.stages.input_ages),
        ("request_wait_seconds", "Time from a coordinator's request to the write of its peer link", &timings.stages.request_waits),
        ("commit_wait_seconds", "Time from a replica's handling of a request to the start of its commit", &timings.stages.commit_waits),
        ("commit_seconds", "Time from there until the node sees that it is durable", &timings.stages.commits),
        ("vote_wait_seconds", "Time from there to the write of the vote's peer link", &timings.stages.vote_waits),
        ("answer_wait_seconds", "Time from a quorum to the write of the gateway's link", &timings.stages.answer_waits),
    ] {
        encode_histogram(histogram, encoder.encode_descriptor(name, help, None, MetricType::Histogram)?)?;
    }
    Ok(())
}

#[rustfmt::skip]
fn encode_thread_times(stages: &StageTimings, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let get_time = |state: ThreadState| stages.state_times[state as usize];
    for (name, help, time) in [
        ("thread_computing_seconds", "Time of the node's thread in rounds", get_time(ThreadState::Computing)),
        ("thread_sleeping_seconds", "Time in which it slept for the rest of a tick", get_time(ThreadState::Sleeping)),
        ("thread_commit_seconds", "Time in which it waited for a commit", get_time(ThreadState::AwaitingCommit)),
        ("thread_idle_seconds", "Time in which it polled its sockets", get_time(ThreadState::Idle)),
        ("thread_cpu_seconds", "Its CPU time. For the rest of its rounds it had no CPU", stages.cpu_time),
    ] {
        ConstCounter::new(time.as_secs_f64()).encode(encoder.encode_descriptor(name, help, None, MetricType::Counter)?)?;
    }
    Ok(())
}

fn encode_write_timings(timings: &WriteTimings, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let help = "Time from the start of a write that it coordinates to the answer";
    let quorums = encoder.encode_descriptor("quorum_seconds", help, None, MetricType::Histogram)?;
    encode_histogram(&timings.quorums, quorums)?;
    let help = "Time from the start of a sampled write to the vote of each replica";
    let mut votes = encoder.encode_descriptor("vote_seconds", help, None, MetricType::Histogram)?;
    for (node_id, histogram) in &timings.votes {
        encode_histogram(histogram, votes.encode_family(&[("replica", node_id.0)])?)?;
    }
    Ok(())
}

fn encode_histogram(histogram: &DurationHistogram, mut encoder: MetricEncoder) -> fmt::Result {
    let bounds = DurationHistogram::BOUNDS_US.map(|bound_us| f64::from(bound_us) / 1e6);
    let buckets = Vec::from_iter(
        bounds
            .into_iter()
            .chain([f64::INFINITY])
            .zip(histogram.counts),
    );
    let count = histogram.counts.iter().sum();
    encoder.encode_histogram::<NoLabelSet>(histogram.sum.as_secs_f64(), count, &buckets, None)
}

type Sample = (&'static str, &'static str, u64);

#[rustfmt::skip]
fn list_gauges(status: &NodeStatus) -> [Sample; 25] {
    [
        ("map_version", "Version of the cluster map", status.map_version.0),
        ("shards", "Shards of which this node is a replica", status.shard_count as u64),
        ("voting_shards", "Shards in which it votes", status.voting_shard_count as u64),
        ("serving_shards", "Shards in which it votes and hears a majority", status.serving_shard_count as u64),
        ("shards_without_majority", "Shards in which it is a replica, but no part of a majority", (status.shard_count - status.serving_shard_count) as u64),
        ("disk_stalled", "1 while no fsync completes within 2 s, or a read has waited 12 s", status.is_disk_stalled.into()),
        ("synced_shards", "Shards that are caught up", status.synced_shard_count as u64),
        ("incoming_shards", "Shards being copied or joined", status.incoming_shard_count as u64),
        ("start_waits", "1 while its start or a join waits for other nodes", (status.awaited_witnesses.len() + status.awaited_replicas.len()).min(1) as u64),
        ("partners", "Nodes that a start after a power loss would pull from", status.partner_count as u64),
        ("silent_peers", "Neighbors without a heartbeat", status.silent_peers.len() as u64),
        ("space_level", "0 normal, 1 watermark, 2 critical, 3 full", status.space_level as u64),
        ("used_percent", "Used share of the disk or the capacity; appends are restricted from 80", status.used_percent.into()),
        ("cells", "Live cells", status.cell_count),
        ("mailboxes", "Mailboxes with live cells", status.mailbox_count),
        ("tombstones", "Tombstones that have not expired", status.tombstone_count),
        ("records", "Slots, and mailboxes with a seal or a token", status.record_count),
        ("disk_bytes", "Bytes in the store's files", status.disk_bytes),
        ("available_bytes", "Bytes that the store may still allocate", status.available_bytes),
        ("runs", "Runs in the store, each of which keeps a file open", status.merges.run_count),
        ("max_shard_layers", "Most layers in one shard; it refuses appends at 48", status.merges.max_layer_count),
        ("merge_debt_bytes", "Bytes that incomplete merges have yet to read", status.merges.debt_bytes),
        ("subscriptions", "Open subscriptions", status.subscription_count as u64),
        ("forwarded_subscriptions", "Subscriptions passed on to other pods", status.forwarded_subscription_count as u64),
        ("peer_links", "Open data links to other nodes", status.peer_link_count as u64),
    ]
}

#[rustfmt::skip]
fn list_queue_gauges(queues: &QueueStatuses) -> [Sample; 10] {
    let get_age_ms = |queue: QueueStatus| queue.max_age.as_millis() as u64;
    [
        ("postponed_steps", "Requests and responses of pulls that wait for the node's thread", queues.postponed_steps.length as u64),
        ("postponed_step_age_milliseconds", "Wait of the oldest of those", get_age_ms(queues.postponed_steps)),
        ("open_pull_requests", "Requests of pulls without a handled response", queues.pull_requests.length as u64),
        ("open_pull_request_age_milliseconds", "Wait of the oldest of those", get_age_ms(queues.pull_requests)),
        ("waiting_pulls", "Pulls that wait until fewer requests are open at their peer", queues.waiting_pull_count as u64),
        ("pending_writes", "Writes that it coordinates", queues.pending_write_count as u64),
        ("deferred_answers", "Answers that wait for an fsync", queues.deferred_answers.length as u64),
        ("deferred_answer_age_milliseconds", "Time for which the oldest of those has been the next", get_age_ms(queues.deferred_answers)),
        ("parked_reads", "Operations that wait for a disk read", queues.cold_reads.length as u64),
        ("parked_read_age_milliseconds", "Time for which the oldest of those has been the next", get_age_ms(queues.cold_reads)),
    ]
}

#[rustfmt::skip]
fn list_control_gauges(role: Option<ControlRole>) -> [Sample; 2] {
    [
        ("control_voter", "1 if it votes in the control group", (role >= Some(ControlRole::Voter)).into()),
        ("control_leader", "1 if it leads the control group", (role == Some(ControlRole::Leader)).into()),
    ]
}

#[rustfmt::skip]
fn list_counters(status: &NodeStatus) -> [Sample; 39] {
    let counters = &status.counters;
    [
        ("confirmed_updates", "Updates confirmed as coordinator", counters.confirmed_updates),
        ("refused_updates", "Updates refused as coordinator", counters.refused_updates),
        ("answered_probes", "Probes answered as coordinator", counters.answered_probes),
        ("sealed_writes", "Writes answered with Sealed as coordinator", counters.sealed_writes),
        ("answered_slot_requests", "Slot claims and reads answered as coordinator", counters.answered_slot_requests),
        ("failed_writes", "Writes that timed out or were shed", counters.failed_writes),
        ("later_key_requests", "Requests under a later relay key than this node has", counters.later_key_requests),
        ("rejoins", "Times that the disk was found empty or behind, so that all shards are copied", counters.rejoins),
        ("forwarded_writes", "Writes passed on toward another pod", counters.forwarded_writes),
        ("detoured_writes", "Attempts of those through a third node", counters.detoured_writes),
        ("peer_messages", "Messages sent to other nodes", counters.peer_messages),
        ("control_messages", "Heartbeats, maps and pings among them", counters.control_messages),
        ("control_bytes", "Encoded size of the control messages", counters.control_bytes),
        ("inserted_cells", "Cells that became live", counters.inserted_cells),
        ("duplicate_cells", "Appended cells that were not stored again", counters.duplicate_cells),
        ("removed_cells", "Live cells acked or released", counters.removed_cells),
        ("pushed_cells", "Cells pushed to subscribers", counters.pushed_cells),
        ("repaired_cells", "Cells fetched by repair", counters.repaired_cells),
        ("transferred_cells", "Cells fetched for a move or join", counters.transferred_cells),
        ("merged_records", "Records changed by repair, a move or a join", counters.merged_records),
        ("comparisons", "Requests and responses of pulls", status.counters.comparisons),
        ("listed_cells", "Index entries that pulls have visited", status.counters.listed_cells),
        ("completed_pulls", "Pulls that were complete", counters.completed_pulls),
        ("failed_pulls", "Pulls that failed or ran out of space", counters.failed_pulls),
        ("lost_pull_requests", "Requests of its pulls that were lost, or whose responses were", counters.lost_requests),
        ("dropped_steps", "Requests and responses of pulls dropped from a full queue", counters.dropped_steps),
        ("cancelled_steps", "Those dropped because their pull or link had ended", counters.cancelled_steps),
        ("dropped_peer_messages", "Messages dropped because the link to a peer was full", counters.dropped_peer_messages),
        ("busy_votes", "Writes for which its store was too busy", counters.busy_votes),
        ("dropped_acks", "Acks for which its store was too busy or full", counters.dropped_acks),
        ("cold_reads", "Operations that waited for a disk read", counters.cold_reads),
        ("shed_cold_reads", "Operations dropped because too many waited for the disk", counters.shed_cold_reads),
        ("saturated_ticks", "Periods of 100 ms in which inputs mostly waited", counters.saturated_ticks),
        ("lagging_ticks", "Periods of 100 ms in which it was far behind its peers", counters.lagging_ticks),
        ("shed_subscriptions", "Subscriptions ended because of that", counters.shed_subscriptions),
        ("merged_bytes", "Bytes that merges have written", status.merges.written_bytes),
        ("scrubbed_cells", "Cells verified by the scrub", counters.scrubbed_cells),
        ("corrupt_cells", "Cells that failed their checksum", counters.corrupt_cells),
        ("storage_faults", "Failed reads and checksums of any part of the store, including those at the start", counters.storage_faults),
    ]
}
