//! Nodes whose disks are emptied, corrupted or rolled back return without an operator.
//!
//! The client never repeats a confirmed write, so a loss cannot be hidden by a replay.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use sorrel::cluster::{ClusterOptions, ClusterStatus, LocalCluster, ProcessId};
use sorrel_relay::map::{GroupId, Incarnation};
use sorrel_wire::frame::NodeId;
use tempfile::TempDir;

use crate::checked_client::{Client, MAILBOX_COUNT};
use crate::{EXECUTABLE, TIMEOUT, wait_until};

pub async fn start_cluster(node_count: usize) -> (TempDir, LocalCluster, Client) {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        node_count,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    client.append_everywhere().await;
    (directory, cluster, client)
}

/// Waits until the cluster is settled with 3 replicas of the cells of `round_count` rounds of writes.
pub async fn wait_for_replicas(cluster: &LocalCluster, round_count: u64) -> ClusterStatus {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let status = cluster.get_status().await.unwrap();
        if status.is_settled() && status.stored_cells >= 3 * round_count * MAILBOX_COUNT as u64 {
            return status;
        }
        assert!(Instant::now() < deadline, "timed out: {status}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn get_group_id(status: &ClusterStatus) -> GroupId {
    status.map.as_ref().unwrap().find_group().unwrap().group_id
}

pub fn list_voters(status: &ClusterStatus) -> Vec<usize> {
    let voters = status.map.as_ref().unwrap().list_group_voters();
    voters.map(|node_id| node_id.0 as usize).collect()
}

fn get_leader(status: &ClusterStatus) -> usize {
    status.find_leader().unwrap().member.node_id.0 as usize
}

fn get_incarnation(status: &ClusterStatus, index: usize) -> Incarnation {
    status.nodes[index].status.as_ref().unwrap().incarnation
}

fn get_data_directory(cluster: &LocalCluster, index: usize) -> PathBuf {
    cluster.get_manifest().nodes[index]
        .data_dir
        .clone()
        .unwrap()
}

pub fn read_log(cluster: &LocalCluster, index: usize) -> String {
    fs::read_to_string(&cluster.get_manifest().nodes[index].log_file).unwrap()
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let destination = destination.join(entry.file_name());
        match entry.file_type().unwrap().is_dir() {
            true => copy_directory(&entry.path(), &destination),
            false => drop(fs::copy(entry.path(), destination).unwrap()),
        }
    }
}

pub async fn wipe_nodes(cluster: &mut LocalCluster, indexes: &[usize]) {
    for index in indexes {
        cluster.kill(ProcessId::Node(*index)).await.unwrap();
        cluster.wipe_node(*index).unwrap();
    }
    for index in indexes {
        cluster.restart(ProcessId::Node(*index)).await.unwrap();
    }
}

#[tokio::test]
async fn keeps_cells_and_the_control_group_while_each_node_is_wiped_in_turn() {
    let (_directory, mut cluster, mut client) = start_cluster(3).await;
    let mut status = wait_for_replicas(&cluster, 1).await;
    let expected_group_id = get_group_id(&status);
    // Node 0 has started the group, so it is the one that could start a second.
    assert_eq!(get_leader(&status), 0);
    for index in 0..3 {
        wipe_nodes(&mut cluster, &[index]).await;
        status = wait_for_replicas(&cluster, 1).await;
        assert_ne!(get_incarnation(&status, index), Incarnation::INITIAL);
        assert_eq!(get_group_id(&status), expected_group_id);
    }
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn wiped_node_has_its_cells_in_runs_when_it_votes_and_then_refills_the_others() {
    let (_directory, mut cluster, mut client) = start_cluster(3).await;
    wait_for_replicas(&cluster, 1).await;
    // A stop moves the cells into runs, which is what sources export.
    let ids = [0, 1, 2].map(ProcessId::Node);
    cluster.terminate(&ids).await.unwrap();
    cluster.wipe_node(2).unwrap();
    for id in ids {
        cluster.restart(id).await.unwrap();
    }
    wait_for_replicas(&cluster, 1).await;
    let entries = fs::read_dir(get_data_directory(&cluster, 2)).unwrap();
    let run_bytes: u64 = (entries.map(Result::unwrap))
        .filter(|entry| entry.path().extension() == Some("run".as_ref()))
        .filter_map(|entry| Some(entry.metadata().ok()?.len()))
        .sum();
    assert!(
        run_bytes > MAILBOX_COUNT as u64 * 1024,
        "run_bytes={run_bytes}"
    );
    for index in [0, 1] {
        wipe_nodes(&mut cluster, &[index]).await;
        wait_for_replicas(&cluster, 1).await;
    }
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn node_detects_a_restore_into_its_directory_without_any_peer() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    let (id, data_directory) = (ProcessId::Node(1), get_data_directory(&cluster, 1));
    let backup_directory = directory.path().join("backup");
    cluster.kill(id).await.unwrap();
    copy_directory(&data_directory, &backup_directory);
    cluster.restart(id).await.unwrap();
    wait_for_replicas(&cluster, 1).await;
    client.append_everywhere().await;
    let status = wait_for_replicas(&cluster, 2).await;
    assert_eq!(get_incarnation(&status, 1), Incarnation::INITIAL);

    for index in 0..3 {
        cluster.kill(ProcessId::Node(index)).await.unwrap();
    }
    restore_in_place(&backup_directory, &data_directory);
    cluster.restart(id).await.unwrap();
    assert_ne!(
        get_incarnation(&cluster.get_status().await.unwrap(), 1),
        Incarnation::INITIAL
    );
    let log = read_log(&cluster, 1);
    assert_eq!(log.matches("the disk has lost data").count(), 1, "{log}");
}

fn restore_in_place(backup_directory: &Path, directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    for entry in fs::read_dir(backup_directory).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), directory.join(entry.file_name())).unwrap();
    }
}

#[tokio::test]
async fn machine_snapshot_does_not_vote_with_a_replica_that_was_down() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    wait_for_replicas(&cluster, 1).await;
    let runtime_directory = directory.path().join("runtime");
    let config_path = directory.path().join("node-0/config.toml");
    let config_text = fs::read_to_string(&config_path).unwrap();
    fs::write(
        config_path,
        format!("runtime_directory = {runtime_directory:?}\n{config_text}"),
    )
    .unwrap();
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    cluster.restart(ProcessId::Node(0)).await.unwrap();
    wait_for_replicas(&cluster, 1).await;
    let node_directories = [
        get_data_directory(&cluster, 0),
        directory.path().join("node-0/credentials"),
    ];
    let backups = ["data-backup", "credentials-backup"].map(|name| directory.path().join(name));
    let [rolled_back, current, lagging] = [0, 1, 2].map(ProcessId::Node);
    cluster.kill(lagging).await.unwrap();
    client.append_everywhere().await;
    cluster.kill(rolled_back).await.unwrap();
    for (source, backup) in std::iter::zip(&node_directories, &backups) {
        copy_directory(source, backup);
    }
    cluster.restart(rolled_back).await.unwrap();
    client.append_everywhere().await;

    // Its stamp would expose the rollback without a witness.
    cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    cluster.kill(rolled_back).await.unwrap();
    cluster.kill(current).await.unwrap();
    for (target, backup) in std::iter::zip(&node_directories, &backups) {
        restore_in_place(backup, target);
    }
    fs::remove_dir_all(runtime_directory).unwrap();
    let log_bytes = read_log(&cluster, 0).len();
    cluster.restart(lagging).await.unwrap();
    cluster.restart(rolled_back).await.unwrap();
    wait_until(async || read_log(&cluster, 0)[log_bytes..].contains("node_ids=[1]")).await;
    let status = cluster.get_status().await.unwrap();
    let node_status = status.nodes[0].status.as_ref().unwrap();
    assert_eq!(node_status.awaited_witnesses, [NodeId(1)]);
    assert_eq!(node_status.voting_shard_count, 0);
    // Its Raft vote and log are rolled back too.
    let log = &read_log(&cluster, 0)[log_bytes..];
    assert!(
        !log.contains("role=Voter") && !log.contains("role=Leader"),
        "{log}"
    );
    assert_eq!(status.find_leader(), None);

    cluster.restart(current).await.unwrap();
    let status = wait_for_replicas(&cluster, 3).await;
    assert_ne!(get_incarnation(&status, 0), Incarnation::INITIAL);
    cluster.restart(ProcessId::Gateway(0)).await.unwrap();
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn rolled_back_leader_and_follower_rejoin_under_new_identities() {
    let (directory, mut cluster, mut client) = start_cluster(3).await;
    for (round, is_leader) in [(2, true), (3, false)] {
        let status = wait_for_replicas(&cluster, round - 1).await;
        let index = (get_leader(&status) + usize::from(!is_leader)) % 3;
        let (id, data_directory) = (ProcessId::Node(index), get_data_directory(&cluster, index));
        let backup_directory = directory.path().join(format!("backup-{round}"));
        cluster.kill(id).await.unwrap();
        copy_directory(&data_directory, &backup_directory);
        cluster.restart(id).await.unwrap();
        client.append_everywhere().await;
        wait_for_replicas(&cluster, round).await;
        // Another node's rejoin advances the Raft log and the map past the backup.
        wipe_nodes(&mut cluster, &[(index + 1) % 3]).await;
        let status_before = wait_for_replicas(&cluster, round).await;

        cluster.kill(id).await.unwrap();
        cluster.wipe_node(index).unwrap();
        fs::rename(&backup_directory, &data_directory).unwrap();
        let log_bytes = read_log(&cluster, index).len();
        cluster.restart(id).await.unwrap();
        let status = wait_for_replicas(&cluster, round).await;
        assert_ne!(
            get_incarnation(&status, index),
            get_incarnation(&status_before, index)
        );
        assert_eq!(get_group_id(&status), get_group_id(&status_before));
        let log = &read_log(&cluster, index)[log_bytes..];
        let (log_before_detection, _) = log.split_once("the state file was rolled back").unwrap();
        assert!(!log_before_detection.contains("role=Voter"), "{log}");
    }
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn voter_with_a_corrupt_raft_file_rejoins_and_keeps_its_cells() {
    let (_directory, mut cluster, _) = start_cluster(3).await;
    let status_before = wait_for_replicas(&cluster, 1).await;
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    let path = get_data_directory(&cluster, 0).join("control.state");
    let mut bytes = fs::read(&path).unwrap();
    bytes[20] ^= 1;
    fs::write(&path, bytes).unwrap();
    cluster.restart(ProcessId::Node(0)).await.unwrap();
    let status = wait_for_replicas(&cluster, 1).await;
    assert_eq!(get_group_id(&status), get_group_id(&status_before));
    assert_eq!(get_incarnation(&status, 0), Incarnation::INITIAL);
}

#[tokio::test]
async fn wiped_founders_start_no_group_while_the_survivor_is_silent() {
    let (_directory, mut cluster, mut client) = start_cluster(3).await;
    let status_before = wait_for_replicas(&cluster, 1).await;
    cluster.kill(ProcessId::Node(2)).await.unwrap();
    let log_bytes = read_log(&cluster, 0).len();
    wipe_nodes(&mut cluster, &[0, 1]).await;
    let expected_line = "cannot start a control group yet reason=node_ids=[2] do not answer";
    wait_until(async || read_log(&cluster, 0)[log_bytes..].contains(expected_line)).await;
    assert_eq!(cluster.get_status().await.unwrap().find_leader(), None);

    cluster.restart(ProcessId::Node(2)).await.unwrap();
    let status = wait_for_replicas(&cluster, 1).await;
    assert!(get_group_id(&status).start_version > get_group_id(&status_before).start_version);
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn cluster_returns_after_every_disk_is_erased() {
    let (_directory, mut cluster, _) = start_cluster(4).await;
    // The map must have advanced, so that the processes that survive have seen a newer one.
    wipe_nodes(&mut cluster, &[1]).await;
    wait_for_replicas(&cluster, 1).await;
    wipe_nodes(&mut cluster, &[0, 1, 2, 3]).await;
    assert_eq!(wait_for_replicas(&cluster, 0).await.stored_cells, 0);
    let mut client = Client::connect(&cluster).await;
    client.append_everywhere().await;
    wipe_nodes(&mut cluster, &[2]).await;
    wait_for_replicas(&cluster, 1).await;
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn node_stops_and_leaves_a_volume_unchanged_that_is_mounted_after_its_start() {
    let (_directory, mut cluster, mut client) = start_cluster(3).await;
    wait_for_replicas(&cluster, 1).await;
    let (id, data_directory) = (ProcessId::Node(2), get_data_directory(&cluster, 2));
    let volume = data_directory.with_file_name("volume");
    cluster.terminate(&[id]).await.unwrap();
    fs::rename(&data_directory, &volume).unwrap();
    let read_files = |directory: &Path| {
        let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
        let files = entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap()));
        std::collections::BTreeMap::from_iter(files)
    };
    let expected_files = read_files(&volume);
    cluster.restart(id).await.unwrap();
    wait_for_replicas(&cluster, 1).await;

    // Like a mount, the renames change what the path resolves to, and no open descriptor.
    fs::rename(&data_directory, volume.with_file_name("mount-point")).unwrap();
    fs::rename(&volume, &data_directory).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while !read_log(&cluster, 2).contains("is no longer the directory") {
        assert!(Instant::now() < deadline, "the node did not stop");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(read_files(&data_directory) == expected_files);
    client.assert_delivery(&cluster).await;
}
