//! The operator's directory: its list of gateways, old copies of it, and the files that it protects.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_fixtures::{read_files, write_files};
use sorrel_gateway::GatewayConfig;
use sorrel_net::RelayUrl;
use sorrel_net::config::{load_toml, save_toml};
use tempfile::TempDir;

use crate::command_line::{assert_failure, create_command, run_command};
use crate::rotation::load_key_epoch;
use crate::{EXECUTABLE, wait_until};

/// Only written to files. No command listens on these addresses or dials them.
const NEW_ADDRESS: &str = "new.invalid:443";
const PUBLIC_ADDRESS: &str = "public.invalid:443";

pub async fn start_cluster(gateway_count: usize) -> (TempDir, LocalCluster) {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE);
    (options.node_count, options.gateway_count) = (1, gateway_count);
    let cluster = LocalCluster::start(&directory, options).await.unwrap();
    (directory, cluster)
}

/// Copies the files of `source` that an operator keeps, so no node's data, over those of `target`.
pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        let (name, is_directory) = (entry.file_name(), entry.file_type().unwrap().is_dir());
        if is_directory && name != "data" {
            copy_directory(&entry.path(), &target.join(name));
        } else if entry
            .path()
            .extension()
            .is_some_and(|suffix| suffix == "toml" || suffix == "pem")
        {
            fs::copy(entry.path(), target.join(name)).unwrap();
        }
    }
}

/// Returns an address that the test owns. A cluster dials a node that it has admitted.
fn bind_node_address() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

pub fn create_backup(directory: &Path) -> TempDir {
    let backup = tempfile::tempdir().unwrap();
    copy_directory(directory, backup.path());
    backup
}

pub fn load_gateway_config(directory: &Path, gateway_id: u32) -> GatewayConfig {
    load_toml(&directory.join(format!("gateway-{gateway_id}/config.toml"))).unwrap()
}

async fn list_url_addresses(subcommand: &str, directory: &Path, argument: &str) -> Vec<String> {
    let url: RelayUrl = run_command(subcommand, directory, &[argument])
        .await
        .parse()
        .unwrap();
    url.gateways.iter().map(ToString::to_string).collect()
}

/// Asserts that every command that writes a process's files refuses, and writes nothing.
async fn assert_stale(backup: &TempDir, expected_change: &str) {
    let backup = backup.path();
    wait_until(async || {
        let output = create_command("status", backup, &[])
            .output()
            .await
            .unwrap();
        String::from_utf8(output.stderr)
            .unwrap()
            .contains(expected_change)
    })
    .await;
    let expected_files = read_files(backup);
    let (_listener, node_address) = bind_node_address();
    for (subcommand, argument) in [
        ("add-node", node_address.as_str()),
        ("add-gateway", NEW_ADDRESS),
        ("remove", "0"),
        ("remove-gateway", "0"),
        ("rotate-key", "start"),
        ("rotate-token", "start"),
    ] {
        assert_failure(subcommand, backup, &[argument], "is older than the cluster").await;
    }
    assert_eq!(read_files(backup), expected_files);
}

#[tokio::test]
async fn adds_and_removes_gateways_without_reusing_a_number() {
    let (directory, mut cluster) = start_cluster(2).await;
    let directory = directory.path();
    // These commands only warn if no node answers.
    cluster.stop().await.unwrap();
    let second_address = cluster.get_url().gateways[1].to_string();
    assert_eq!(
        list_url_addresses("remove-gateway", directory, "gateway-0").await,
        [&*second_address]
    );
    fs::remove_dir_all(directory.join("gateway-0")).unwrap();
    assert_failure(
        "remove-gateway",
        directory,
        &["1"],
        "no gateway would remain",
    )
    .await;
    assert_failure("remove-gateway", directory, &["7"], "has no gateway-7").await;
    assert_failure(
        "add-gateway",
        directory,
        &[&second_address],
        "is used twice",
    )
    .await;

    let addresses = list_url_addresses("add-gateway", directory, NEW_ADDRESS).await;
    assert_eq!(addresses, [&*second_address, NEW_ADDRESS]);
    for (gateway_id, expected_index) in [(1, 0), (2, 1)] {
        let config = load_gateway_config(directory, gateway_id);
        assert_eq!(config.gateway_id, Some(gateway_id));
        assert_eq!(config.aperture.gateway_index, expected_index);
        assert_eq!(config.aperture.gateway_count.get(), 2);
    }

    run_command("set-public-address", directory, &[PUBLIC_ADDRESS]).await;
    assert_eq!(
        list_url_addresses("remove-gateway", directory, "2").await,
        [PUBLIC_ADDRESS]
    );
    assert_eq!(
        list_url_addresses("add-gateway", directory, NEW_ADDRESS).await,
        [PUBLIC_ADDRESS]
    );
    assert!(directory.join("gateway-3/tls.pem").exists());
}

#[tokio::test]
async fn finds_every_gateway_of_a_version_1_directory_whose_url_was_edited() {
    let (directory, cluster) = start_cluster(3).await;
    let (directory, path) = (directory.path(), directory.path().join("cluster.toml"));
    let mut summary: toml::Table = load_toml(&path).unwrap();
    summary.retain(|key, _| ["replica_count", "removed_node_ids", "nodes"].contains(&key));
    let mut url = cluster.get_url().clone();
    url.gateways = vec![PUBLIC_ADDRESS.parse().unwrap()];
    summary.insert("url".to_owned(), url.to_string().into());
    save_toml(&path, &summary).unwrap();
    let expected_address = load_gateway_config(directory, 1).listen_address;

    assert_eq!(
        list_url_addresses("add-gateway", directory, NEW_ADDRESS).await,
        [PUBLIC_ADDRESS]
    );
    assert_eq!(
        list_url_addresses("rotate-token", directory, "start").await,
        [PUBLIC_ADDRESS]
    );

    assert_eq!(
        load_gateway_config(directory, 1).listen_address,
        expected_address
    );
    for gateway_id in 0..4 {
        assert_eq!(
            load_gateway_config(directory, gateway_id)
                .access_tokens
                .len(),
            2
        );
    }
}

#[tokio::test]
async fn overwrites_no_existing_directory() {
    let (directory, _cluster) = start_cluster(1).await;
    let backup = create_backup(directory.path());
    let backup = backup.path();
    for name in ["node-1", "gateway-1"] {
        write_files(
            &backup.join(name),
            &[("tls.pem".into(), b"key".into())].into(),
        );
    }
    let mut expected_files = read_files(backup);
    let (_listener, address) = bind_node_address();
    for subcommand in ["add-node", "add-gateway"] {
        assert_failure(subcommand, backup, &[&address], "does not list it").await;
    }
    assert_eq!(read_files(backup), expected_files);

    let arguments = ["--node", NEW_ADDRESS, "--gateway", PUBLIC_ADDRESS];
    fs::remove_file(backup.join("cluster.toml")).unwrap();
    assert_failure("create", backup, &arguments, "cluster.toml is missing").await;
    fs::remove_dir_all(backup.join("operator")).unwrap();
    assert_failure("create", backup, &arguments, "does not list it").await;
    expected_files
        .retain(|path, _| !path.starts_with("operator") && !path.ends_with("cluster.toml"));
    assert_eq!(read_files(backup), expected_files);

    // An interrupted `create` leaves this file, and may be repeated.
    fs::write(backup.join("incomplete"), "").unwrap();
    run_command("create", backup, &arguments).await;
    assert!(!backup.join("incomplete").exists());
}

#[tokio::test]
async fn refuses_a_backup_from_before_any_change_until_it_is_refreshed() {
    let (directory, mut cluster) = start_cluster(2).await;
    let directory = directory.path();
    let first_backup = create_backup(directory);
    run_command("remove-gateway", directory, &["1"]).await;
    cluster.kill(ProcessId::Gateway(1)).await.unwrap();
    for (subcommand, step, expected_change) in [
        (
            "rotate-token",
            "start",
            "accepts an access token that it lacks",
        ),
        (
            "rotate-token",
            "finish",
            "has revoked one of its access tokens",
        ),
        (
            "rotate-key",
            "start",
            "key_epochs=[1], and the running node-0 has [1, EPOCH]",
        ),
        ("rotate-key", "activate", "announces key_epoch=EPOCH"),
        (
            "rotate-key",
            "finish",
            "key_epochs=[1, EPOCH], and the running node-0 has [EPOCH]",
        ),
    ] {
        let backup = create_backup(directory);
        run_command(subcommand, directory, &[step]).await;
        cluster.reload_gateway(0).unwrap();
        cluster.restart(ProcessId::Node(0)).await.unwrap();
        cluster.wait_until_healthy().await.unwrap();
        let key_epoch = load_key_epoch(directory).to_string();
        assert_stale(&backup, &expected_change.replace("EPOCH", &key_epoch)).await;
    }
    let backup = create_backup(directory);
    cluster.add_nodes(1).await.unwrap();
    assert_stale(&backup, "it lacks node-1").await;

    let restored = first_backup.path();
    assert_failure("refresh", restored, &[], "copy the directory node-1").await;
    for name in ["node-0", "node-1", "gateway-0"] {
        copy_directory(&directory.join(name), &restored.join(name));
    }
    run_command("refresh", restored, &[]).await;
    let expected_tokens = [cluster.get_url().access_token.clone()];
    assert_eq!(
        load_gateway_config(restored, 1).access_tokens,
        expected_tokens
    );
    let url = run_command("remove-gateway", restored, &["1"]).await;
    assert_eq!(url.trim(), cluster.get_url().to_string());
    run_command("rotate-token", restored, &["verify"]).await;
}

#[tokio::test]
async fn refuses_a_backup_that_lacks_a_running_gateway() {
    let (directory, _cluster) = start_cluster(2).await;
    let backup = create_backup(directory.path());
    let path = backup.path().join("cluster.toml");
    let mut summary: toml::Table = load_toml(&path).unwrap();
    summary["gateways"].as_array_mut().unwrap().pop();
    save_toml(&path, &summary).unwrap();
    assert_stale(&backup, "gateway-1 is not in its list").await;

    run_command("refresh", backup.path(), &[]).await;
    run_command("rotate-token", backup.path(), &["start"]).await;
    assert_eq!(load_gateway_config(backup.path(), 1).access_tokens.len(), 2);
}
