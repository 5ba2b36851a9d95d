//! Relay keys with which devices cannot use the relay.

use std::fs;
use std::path::Path;

use sorrel::cluster::{LocalCluster, ProcessId};
use sorrel_gateway::{GatewayConfig, load_gateway_config};
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::metrics::fetch_page;
use sorrel_wire::signature::SigningKey;

use crate::command_line::{create_command, get_failure_message, run_command};
use crate::operator_directory::{copy_directory, create_backup, start_cluster};
use crate::restore::rotate_secret;
use crate::rotation::Devices;
use crate::status::wait_for_log;
use crate::wait_until;

const GATEWAY: ProcessId = ProcessId::Gateway(0);

fn edit_config(path: &Path, edit: impl FnOnce(&mut GatewayConfig)) {
    let mut config = load_toml(path).unwrap();
    edit(&mut config);
    save_toml(path, &config).unwrap();
}

fn replace_signature(config: &mut GatewayConfig) {
    let key = config.relay_key.get_unverified_key();
    config.relay_key = key.sign(&SigningKey::from_seed(&[0; 32]));
}

async fn wait_for_gateway_health(cluster: &LocalCluster, expected_code: u16) {
    let url = (cluster.get_manifest().gateways[0].metrics_url).replace("metrics", "health");
    wait_until(async || fetch_page(&url).await.unwrap().status_code == expected_code).await;
}

#[tokio::test]
async fn gateway_rejects_a_key_with_an_invalid_signature() {
    let (_directory, mut cluster) = start_cluster(1).await;
    let path = cluster.get_config_file(GATEWAY);
    edit_config(&path, replace_signature);

    let message = load_gateway_config(&path).unwrap_err().to_string();
    assert!(message.contains("invalid signature"), "{message}");
    cluster.reload_gateway(0).unwrap();
    let log_file = &cluster.get_manifest().gateways[0].log_file;
    wait_for_log(log_file, "kept the previous configuration").await;
    Devices::create(cluster.get_url()).await.send_blob().await;
}

#[tokio::test]
async fn refresh_adds_the_verifying_key_and_a_reload_is_checked_without_it() {
    let (directory, mut cluster) = start_cluster(1).await;
    let path = cluster.get_config_file(GATEWAY);
    let expected: toml::Table = load_toml(&path).unwrap();
    edit_config(&path, |config| config.verifying_key = None);
    cluster.restart(GATEWAY).await.unwrap();
    let output = create_command("status", directory.path(), &[]).output();
    let message = String::from_utf8(output.await.unwrap().stderr).unwrap();
    assert!(message.contains("lacks the verifying_key"), "{message}");

    edit_config(&path, replace_signature);
    cluster.reload_gateway(0).unwrap();
    let log_file = &cluster.get_manifest().gateways[0].log_file;
    wait_for_log(log_file, "invalid signature").await;

    run_command("refresh", directory.path(), &[]).await;
    assert_eq!(load_toml::<toml::Table>(&path).unwrap(), expected);
}

#[tokio::test]
async fn gateway_is_unhealthy_while_the_nodes_reject_its_key() {
    let (directory, mut cluster) = start_cluster(1).await;
    let path = cluster.get_config_file(GATEWAY);
    let old_config = fs::read(&path).unwrap();
    rotate_secret(&mut cluster, directory.path(), "rotate-key").await;
    let new_config = fs::read(&path).unwrap();

    for (config, expected_code) in [(old_config, 503), (new_config, 200)] {
        fs::write(&path, config).unwrap();
        cluster.reload_gateway(0).unwrap();
        wait_for_gateway_health(&cluster, expected_code).await;
    }
}

#[tokio::test]
async fn relay_from_an_old_backup_is_unhealthy_until_one_rotation() {
    let (directory, mut cluster) = start_cluster(1).await;
    let directory = directory.path();
    let backup = create_backup(directory);
    for _ in 0..2 {
        rotate_secret(&mut cluster, directory, "rotate-key").await;
    }
    let devices = Devices::create(cluster.get_url()).await;
    let ids = [ProcessId::Node(0), GATEWAY];
    cluster.terminate(&ids).await.unwrap();
    copy_directory(backup.path(), directory);
    for id in ids {
        cluster.restart(id).await.unwrap();
    }
    cluster.wait_until_healthy().await.unwrap();

    let command = devices.create_command("sender", "recv", &["--timeout", "5s"]);
    let message = get_failure_message(command).await;
    assert!(message.contains("newest relay key"), "{message}");
    let message = get_failure_message(create_command("status", directory, &[])).await;
    assert!(message.contains("`sorrel cluster rotate-key`"), "{message}");

    rotate_secret(&mut cluster, directory, "rotate-key").await;
    devices.send_blob().await;
    run_command("status", directory, &["--wait"]).await;
}
