//! Directories whose files disagree: restored backups, and those of interrupted commands.

use std::fs;
use std::path::Path;

use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_net::RelayUrl;
use sorrel_net::config::load_toml;

use crate::EXECUTABLE;
use crate::command_line::{assert_failure, run_command};
use crate::operator_directory::{
    copy_directory, create_backup, load_gateway_config, start_cluster,
};
use crate::rotation::load_key_epoch;

/// Runs each step of the rotation `subcommand`, and has the running processes load its files.
pub async fn rotate_secret(cluster: &mut LocalCluster, directory: &Path, subcommand: &str) {
    let steps = match subcommand {
        "rotate-key" => ["start", "activate", "finish"],
        _ => ["start", "finish", "verify"],
    };
    for step in steps {
        run_command(subcommand, directory, &[step]).await;
        for id in [
            ProcessId::Node(0),
            ProcessId::Gateway(0),
            ProcessId::Gateway(1),
        ] {
            if cluster.get_pid(id).is_some() {
                cluster.restart(id).await.unwrap();
            }
        }
        cluster.wait_until_healthy().await.unwrap();
    }
}

fn load_summary(directory: &Path) -> toml::Table {
    load_toml(&directory.join("cluster.toml")).unwrap()
}

#[tokio::test]
async fn refresh_keeps_the_current_secrets_when_the_first_gateway_was_removed() {
    let (directory, mut cluster) = start_cluster(2).await;
    let directory = directory.path();
    let (backup, outdated_backup) = (create_backup(directory), create_backup(directory));
    let restored = backup.path();
    run_command("remove-gateway", directory, &["0"]).await;
    cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    for subcommand in ["rotate-token", "rotate-key"] {
        rotate_secret(&mut cluster, directory, subcommand).await;
    }
    let expected = load_gateway_config(directory, 1);
    for name in ["node-0", "gateway-1"] {
        copy_directory(&directory.join(name), &restored.join(name));
    }
    copy_directory(
        &directory.join("node-0"),
        &outdated_backup.path().join("node-0"),
    );

    // A node forgets the gateways' reports when it restarts.
    cluster.kill(ProcessId::Gateway(1)).await.unwrap();
    cluster.restart(ProcessId::Node(0)).await.unwrap();
    assert_failure("refresh", outdated_backup.path(), &[], "no running gateway").await;
    let arguments = ["new.invalid:443"];
    assert_failure("add-gateway", restored, &arguments, "has revoked the token").await;
    cluster.restart(ProcessId::Gateway(1)).await.unwrap();
    run_command("refresh", restored, &[]).await;

    for config in [0, 1].map(|id| load_gateway_config(restored, id)) {
        assert_eq!(config.access_tokens, expected.access_tokens);
        assert_eq!(config.relay_key, expected.relay_key);
    }
    let url = run_command("remove-gateway", restored, &["0"]).await;
    assert_eq!(url.trim(), load_summary(directory)["url"].as_str().unwrap());
    run_command("rotate-token", restored, &["verify"]).await;
}

#[tokio::test]
async fn refresh_succeeds_when_the_first_node_and_a_later_one_are_gone() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut options = ClusterOptions::new(EXECUTABLE);
    options.node_count = 4;
    let mut cluster = LocalCluster::start(directory, options).await.unwrap();
    let backup = create_backup(directory);
    let restored = backup.path();
    let added_ids = cluster.add_nodes(1).await.unwrap();
    run_command("status", directory, &["--wait"]).await;
    run_command("rotate-key", directory, &["start"]).await;
    for id in (1..4).map(ProcessId::Node) {
        cluster.restart(id).await.unwrap();
        cluster.wait_until_healthy().await.unwrap();
        let name = id.to_string();
        copy_directory(&directory.join(&name), &restored.join(name));
    }
    cluster.kill(added_ids[0]).await.unwrap();

    assert_failure("refresh", restored, &[], "`sorrel cluster remove 4`").await;
    run_command("remove", restored, &["4"]).await;
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    run_command("refresh", restored, &[]).await;

    assert_eq!(load_key_epoch(restored), load_key_epoch(directory));
    assert_eq!(load_summary(restored)["removed_node_ids"], vec![4].into());
}

#[tokio::test]
async fn refresh_keeps_the_added_nodes_that_an_erased_map_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let cluster = LocalCluster::start(directory, ClusterOptions::new(EXECUTABLE));
    let mut cluster = cluster.await.unwrap();
    cluster.add_nodes(1).await.unwrap();
    run_command("remove", directory, &["0"]).await;
    let expected = load_summary(directory);
    let node_ids = Vec::from_iter((0..4).map(ProcessId::Node));
    cluster.terminate(&node_ids).await.unwrap();
    for index in 1..4 {
        cluster.wipe_node(index).unwrap();
        cluster.restart(ProcessId::Node(index)).await.unwrap();
    }

    run_command("refresh", directory, &[]).await;

    assert_eq!(load_summary(directory), expected);
}

#[tokio::test]
async fn refuses_to_finish_a_token_rotation_whose_start_was_interrupted() {
    let (directory, mut cluster) = start_cluster(2).await;
    let (directory, old_token) = (directory.path(), cluster.get_url().access_token.clone());
    let paths = ["cluster.toml", "gateway-0/config.toml"].map(|name| directory.join(name));
    let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    let expected_url = run_command("rotate-token", directory, &["start"]).await;
    for (bytes, path) in old_files {
        fs::write(path, bytes).unwrap();
    }
    (0..2).for_each(|index| cluster.reload_gateway(index).unwrap());

    for step in ["finish", "verify"] {
        assert_failure("rotate-token", directory, &[step], "repeat").await;
    }

    rotate_secret(&mut cluster, directory, "rotate-token").await;
    let new_token = expected_url.parse::<RelayUrl>().unwrap().access_token;
    assert_ne!(new_token, old_token);
    assert_eq!(load_gateway_config(directory, 0).access_tokens, [new_token]);
}
