//! The rates and the maintenance pause change on a running cluster.

use std::time::Duration;

use sorrel::cluster::ProcessId;

use crate::checked_client::MAILBOX_COUNT;
use crate::command_line::{create_command, get_failure_message, run_command};
use crate::rejoin::{start_cluster, wait_for_replicas, wipe_nodes};
use crate::wait_until;

#[tokio::test]
async fn no_move_starts_during_a_pause_even_after_a_restart() {
    let (directory, mut cluster, mut client) = start_cluster(4).await;
    let directory = directory.path();
    wait_for_replicas(&cluster, 1).await;
    let message =
        get_failure_message(create_command("tune", directory, &["--pause", "200h"])).await;
    assert!(message.contains("exceeds 7 days"), "{message}");
    run_command("tune", directory, &["--pause", "1h"]).await;
    for id in (0..4).map(ProcessId::Node) {
        cluster.terminate(&[id]).await.unwrap();
        cluster.restart(id).await.unwrap();
    }
    let map_version = wait_for_replicas(&cluster, 1)
        .await
        .map
        .unwrap()
        .get_version();

    let resume = async {
        wait_until(async || {
            let problems = cluster.get_status().await.unwrap().problems;
            problems
                .iter()
                .any(|problem| problem.contains("maintenance pause"))
        })
        .await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let map = cluster.get_status().await.unwrap().map.unwrap();
        assert!((map.list_shards()).all(|(_, entry)| entry.get_change_version() <= map_version));
        let output = run_command("tune", directory, &["--pause", "0s"]).await;
        assert!(output.contains("pause: 0s"), "{output}");
    };
    tokio::join!(run_command("drain", directory, &["3"]), resume);

    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn rebuild_follows_the_repair_rate() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    let directory = directory.path();
    for _ in 0..3 {
        client.append_everywhere().await;
    }
    wait_for_replicas(&cluster, 4).await;
    let output = run_command("tune", directory, &["--repair-rate", "1 KiB/s"]).await;
    assert!(output.contains("repair_rate: 1.0 KiB/s"), "{output}");

    wipe_nodes(&mut cluster, &[2]).await;
    let count_cells = async || {
        let status = cluster.get_status().await.unwrap().nodes.remove(2).status;
        status.map_or(0, |status| status.counters.transferred_cells)
    };
    wait_until(async || count_cells().await > 0).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(count_cells().await < 4 * MAILBOX_COUNT as u64);

    run_command("tune", directory, &["--reset"]).await;
    wait_for_replicas(&cluster, 4).await;
    client.assert_delivery(&cluster).await;
}
