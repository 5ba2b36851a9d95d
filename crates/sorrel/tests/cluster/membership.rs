//! Nodes are added, removed, replaced and declared lost while confirmed cells stay deliverable.

use sorrel::cluster::{ClusterOptions, ClusterStatus, LocalCluster, ProcessId};
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::metrics::fetch_page;
use sorrel_relay::NodeConfig;

use crate::checked_client::Client;
use crate::command_line::{create_command, get_failure_message, run_command};
use crate::rejoin::{get_group_id, list_voters, start_cluster, wait_for_replicas, wipe_nodes};
use crate::{EXECUTABLE, wait_until};

fn list_shard_counts(status: &ClusterStatus) -> Vec<usize> {
    let statuses = status.nodes.iter().filter_map(|node| node.status.as_ref());
    let mut shard_counts: Vec<_> = statuses.map(|status| status.shard_count).collect();
    shard_counts.sort();
    shard_counts
}

async fn wait_for_gateway_links(cluster: &LocalCluster, node_count: usize) {
    let manifest = cluster.get_manifest();
    let expected_line = format!("node_count={node_count}");
    wait_until(async || {
        let log = std::fs::read_to_string(&manifest.gateways[0].log_file).unwrap();
        let last_change = log.lines().rfind(|line| line.contains("node list changed"));
        last_change.is_some_and(|line| line.ends_with(&expected_line))
    })
    .await;
    let health_url = manifest.gateways[0]
        .metrics_url
        .replace("metrics", "health");
    wait_until(async || fetch_page(&health_url).await.unwrap().status_code == 200).await;
}

pub async fn kill_nodes(cluster: &mut LocalCluster, indexes: &[usize]) {
    for index in indexes {
        cluster.kill(ProcessId::Node(*index)).await.unwrap();
    }
}

#[tokio::test]
async fn grows_and_then_shrinks_to_nodes_that_the_gateway_was_not_configured_with() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    let directory = directory.path();
    let message = get_failure_message(create_command("remove", directory, &["0"])).await;
    assert!(message.contains("node_count=2 would be below"), "{message}");
    let message = get_failure_message(create_command("drain", directory, &["9"])).await;
    assert!(message.contains("node_id=9 is not a member"), "{message}");

    cluster.add_nodes(4).await.unwrap();
    client.append_everywhere().await;
    let status = wait_for_replicas(&cluster, 2).await;
    assert_eq!(
        list_shard_counts(&status),
        [109, 109, 110, 110, 110, 110, 110]
    );
    assert_eq!(list_voters(&status).len(), 5);

    let (_, ()) = tokio::join!(
        run_command("remove", directory, &["0", "node-1", "2"]),
        client.append_everywhere()
    );
    run_command("remove", directory, &["0"]).await;
    wait_for_gateway_links(&cluster, 4).await;
    kill_nodes(&mut cluster, &[0, 1, 2]).await;
    client.append_everywhere().await;
    let status = wait_for_replicas(&cluster, 4).await;
    assert_eq!(list_shard_counts(&status), [192; 4]);
    assert_eq!(list_voters(&status).len(), 3);
    client.assert_delivery(&cluster).await;

    // Erased disks know only the founders, which are gone, so this takes the operator's command.
    wipe_nodes(&mut cluster, &[3, 4, 5, 6]).await;
    run_command("recover", directory, &[]).await;
    let status = wait_for_replicas(&cluster, 0).await;
    assert_eq!(list_shard_counts(&status), [192; 4]);
    Client::connect(&cluster).await.append_everywhere().await;
}

#[tokio::test]
async fn added_node_registers_again_after_every_disk_is_erased() {
    let (_directory, mut cluster, _) = start_cluster(3).await;
    cluster.add_nodes(1).await.unwrap();
    wait_for_replicas(&cluster, 1).await;
    wipe_nodes(&mut cluster, &[0, 1, 2, 3]).await;
    wait_until(async || {
        let status = cluster.get_status().await.unwrap();
        status.is_settled() && list_shard_counts(&status) == [192; 4]
    })
    .await;
}

#[tokio::test]
async fn drained_node_takes_shards_again_when_the_drain_is_cancelled() {
    let (directory, cluster, mut client) = start_cluster(4).await;
    run_command("drain", directory.path(), &["0"]).await;
    let status = wait_for_replicas(&cluster, 1).await;
    assert_eq!(list_shard_counts(&status), [0, 256, 256, 256]);
    assert_eq!(list_voters(&status), [1, 2, 3]);
    run_command("drain", directory.path(), &["0", "--cancel"]).await;
    run_command("status", directory.path(), &["--wait"]).await;
    assert_eq!(
        list_shard_counts(&cluster.get_status().await.unwrap()),
        [192; 4]
    );
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn replaces_a_voter_that_stays_dead() {
    let (directory, mut cluster, mut client) = start_cluster(4).await;
    cluster.stop().await.unwrap();
    for index in 0..4 {
        let path = cluster.get_config_file(ProcessId::Node(index));
        let mut config: NodeConfig = load_toml(&path).unwrap();
        config.control.replace_after_s = 5.try_into().unwrap();
        save_toml(&path, &config).unwrap();
    }
    drop(cluster);
    let options = ClusterOptions {
        node_count: 4,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let dead_index = list_voters(&wait_for_replicas(&cluster, 1).await)[0];
    kill_nodes(&mut cluster, &[dead_index]).await;
    cluster.wait_until_healthy().await.unwrap();
    let status = cluster.get_status().await.unwrap();
    assert_eq!(list_shard_counts(&status), [256; 3]);
    let voters = list_voters(&status);
    assert!(voters.len() == 3 && !voters.contains(&dead_index));

    cluster.restart(ProcessId::Node(dead_index)).await.unwrap();
    // No move is planned until the node and its peers hear each other, so the status is still settled.
    crate::wait_until(async || {
        let shard_counts = list_shard_counts(&cluster.get_status().await.unwrap());
        shard_counts.len() == 4 && !shard_counts.contains(&0)
    })
    .await;
    assert_eq!(
        list_shard_counts(&wait_for_replicas(&cluster, 1).await),
        [192; 4]
    );
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn confirms_and_delivers_while_all_voters_are_down() {
    let (_directory, mut cluster, _) = start_cluster(6).await;
    let status = wait_for_replicas(&cluster, 1).await;
    let (map, voters) = (status.map.clone().unwrap(), list_voters(&status));
    let has_majority = |mailbox_id: &_| {
        let replicas = map
            .get_shard(map.get_layout().get_shard(mailbox_id))
            .replicas
            .iter();
        replicas
            .filter(|id| !voters.contains(&(id.0 as usize)))
            .count()
            >= 2
    };
    kill_nodes(&mut cluster, &voters).await;
    let mut client = Client::connect_with_keys(&cluster, has_majority).await;
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
    assert_eq!(cluster.get_status().await.unwrap().find_leader(), None);

    for index in voters {
        cluster.restart(ProcessId::Node(index)).await.unwrap();
    }
    assert_eq!(
        get_group_id(&wait_for_replicas(&cluster, 1).await),
        get_group_id(&status)
    );
}

#[tokio::test]
async fn recovers_from_one_survivor_after_a_majority_is_gone_for_good() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    let directory = directory.path();
    wait_for_replicas(&cluster, 1).await;
    kill_nodes(&mut cluster, &[0, 1]).await;
    for (arguments, expected) in [
        (["--lost", "0"].as_slice(), "node_ids=[1] do not answer"),
        (&["--lost", "0", "1", "2"], "node_id=2 answers"),
        (&["--lost", "7"], "node_id=7 is not a member"),
    ] {
        let message = get_failure_message(create_command("recover", directory, arguments)).await;
        assert!(message.contains(expected), "{message}");
    }
    run_command("recover", directory, &["--lost", "0", "1"]).await;
    cluster.add_nodes(2).await.unwrap();
    run_command("remove", directory, &["0", "1"]).await;
    let status = wait_for_replicas(&cluster, 1).await;
    assert_eq!(list_voters(&status), [2, 3, 4]);
    kill_nodes(&mut cluster, &[2]).await;
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn recovers_when_the_restarted_voters_await_a_lost_witness() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    wait_for_replicas(&cluster, 1).await;
    kill_nodes(&mut cluster, &[0, 1, 2]).await;
    for index in [0, 1] {
        cluster.restart(ProcessId::Node(index)).await.unwrap();
    }
    run_command("recover", directory.path(), &["--lost", "2"]).await;
    cluster.restart(ProcessId::Node(2)).await.unwrap();
    wait_for_replicas(&cluster, 1).await;
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn starts_without_a_founder_that_is_declared_lost() {
    let (directory, mut cluster, _) = start_cluster(4).await;
    kill_nodes(&mut cluster, &[0]).await;
    wipe_nodes(&mut cluster, &[1, 2, 3]).await;
    run_command("recover", directory.path(), &["--lost", "0"]).await;
    let status = wait_for_replicas(&cluster, 0).await;
    assert_eq!(list_shard_counts(&status), [256; 3]);
    Client::connect(&cluster).await.append_everywhere().await;
}

#[tokio::test]
async fn nodes_that_were_declared_lost_rejoin_if_they_return_after_all() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    wait_for_replicas(&cluster, 1).await;
    kill_nodes(&mut cluster, &[0, 1]).await;
    run_command("recover", directory.path(), &["--lost", "0", "1"]).await;
    let expected_group_id = get_group_id(&cluster.get_status().await.unwrap());
    for index in [0, 1] {
        cluster.restart(ProcessId::Node(index)).await.unwrap();
    }
    let status = wait_for_replicas(&cluster, 1).await;
    assert_eq!(get_group_id(&status), expected_group_id);
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
}
