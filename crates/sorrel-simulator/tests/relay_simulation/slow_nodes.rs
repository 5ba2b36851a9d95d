//! Nodes with a CPU budget, behind a gateway.

use std::time::Duration;

use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{Cluster, ClusterOptions, MailboxIndex, ReadMode, Route, Violation};
use sorrel_store::StoreOptions;

use crate::{A, B, C, TestResult};

const GATEWAY: Route = Route::Gateway(0);
const MAILBOX_COUNT: usize = 256;
const WRITE_INTERVAL: Duration = Duration::from_millis(2);

/// The nodes keep up with the writes at this slowdown, and fall behind at four times as much.
const SLOWDOWN: u32 = 80;

/// Returns the p99 of the first 5 s of the fault, and that of the next 20 s. `apply_fault` precedes each write.
fn measure_fault(seed: u64, apply_fault: fn(&mut Cluster)) -> Result<[Duration; 2], Violation> {
    let mut cluster = Cluster::start(ClusterOptions {
        seed,
        shard_count: 16,
        mailbox_count: MAILBOX_COUNT,
        store_options: StoreOptions::default(),
        ..ClusterOptions::default()
    })?;
    cluster.set_audit_probability(0.0);
    for mailbox in (0..MAILBOX_COUNT).map(MailboxIndex) {
        cluster.open_subscription(GATEWAY, mailbox, ReadMode::Consume);
    }
    cluster.run_for(2 * SECOND)?;
    for node_id in [A, B, C] {
        cluster.slow_down_cpu(node_id, SLOWDOWN);
    }
    measure_p99(&mut cluster, 3 * SECOND, |_| {})?;
    let first_p99 = measure_p99(&mut cluster, 5 * SECOND, apply_fault)?;
    Ok([
        first_p99,
        measure_p99(&mut cluster, 20 * SECOND, apply_fault)?,
    ])
}

/// Appends at a fixed rate for `duration`. A failed write counts as one that never ends.
fn measure_p99(
    cluster: &mut Cluster,
    duration: Duration,
    apply_fault: fn(&mut Cluster),
) -> Result<Duration, Violation> {
    let (end, mut open_writes, mut latencies) = (cluster.get_now() + duration, vec![], vec![]);
    while cluster.get_now() < end || !open_writes.is_empty() {
        let now = cluster.get_now();
        apply_fault(cluster);
        if now < end {
            let mailbox = MailboxIndex((open_writes.len() + latencies.len()) % MAILBOX_COUNT);
            let cells = cluster.create_cells(mailbox, 1);
            open_writes.push((cluster.start_append(GATEWAY, mailbox, &cells), now));
        }
        cluster.run_for(WRITE_INTERVAL)?;
        open_writes.retain(|(tag, started_at)| {
            match cluster.take_outcome(*tag) {
                Some(Ok(_)) => latencies.push(cluster.get_now() - *started_at),
                Some(Err(_)) => latencies.push(Duration::MAX),
                None => return true,
            }
            false
        });
    }
    latencies.sort();
    Ok(latencies[latencies.len() * 99 / 100])
}

#[test]
fn first_seconds_of_a_slow_node_cost_at_most_twice_the_p99_of_a_dead_one() {
    for seed in 0..4 {
        let [dead_p99, _] = measure_fault(seed, |cluster| cluster.kill_node(C)).unwrap();
        let [slow_p99, _] =
            measure_fault(seed, |cluster| cluster.slow_down_cpu(C, 4 * SLOWDOWN)).unwrap();

        assert!(slow_p99 <= 2 * dead_p99, "{slow_p99:?} {dead_p99:?}");
    }
}

#[test]
fn node_at_a_quarter_of_the_speed_costs_at_most_twice_the_p99_of_a_dead_one() -> TestResult {
    for seed in 0..2 {
        let [_, dead_p99] = measure_fault(seed, |cluster| cluster.kill_node(C))?;
        let [first_p99, slow_p99] =
            measure_fault(seed, |cluster| cluster.slow_down_cpu(C, 4 * SLOWDOWN))?;

        assert!(slow_p99 <= 2 * dead_p99, "{slow_p99:?} {dead_p99:?}");
        // Until the gateway has compared its answers with the others', writes wait in its queue.
        assert!(first_p99 <= SECOND / 4, "first_p99={first_p99:?}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue 90.1")]
fn throttled_node_costs_at_most_twice_the_p99_of_a_dead_one() {
    let throttle_node = |cluster: &mut Cluster| match cluster.get_now().as_millis() % 100 {
        ..25 => cluster.start_node(C),
        _ => cluster.pause_node(C),
    };
    let [_, dead_p99] = measure_fault(0, |cluster| cluster.kill_node(C)).unwrap();
    let [_, throttled_p99] = measure_fault(0, throttle_node).unwrap();

    assert!(throttled_p99 <= 2 * dead_p99, "known issue 90.1");
}
