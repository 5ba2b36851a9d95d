//! Real devices keep their identities and their blobs while the token and the relay key rotate.

use std::path::Path;

use sorrel::cluster::{ClusterOptions, LocalCluster, Manifest, ProcessId};
use sorrel_net::RelayUrl;
use sorrel_net::device::{ConnectError, ConnectOptions, GatewayConnector};
use tempfile::TempDir;
use tokio::process::Command;

use crate::command_line::{create_command, get_failure_message, run_command};
use crate::mailbox_client::connect;
use crate::{EXECUTABLE, wait_until, with_timeout};

/// Two devices of one group.
struct Devices(TempDir);

impl Devices {
    async fn create(url: &RelayUrl) -> Self {
        let (devices, url) = (Self(tempfile::tempdir().unwrap()), url.to_string());
        devices
            .run_command("sender", "create", &["--relay", &url])
            .await;
        let code = devices
            .run_command("recipient", "link", &["--relay", &url])
            .await;
        devices.run_command("sender", "add", &[code.trim()]).await;
        devices
    }

    async fn run_command(&self, name: &str, subcommand: &str, arguments: &[&str]) -> String {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(["device", subcommand, "--dir", name])
            .args(arguments);
        let output = command.current_dir(&self.0).kill_on_drop(true).output();
        let output = with_timeout(output).await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    async fn send_blob(&self) {
        std::fs::write(self.0.path().join("blob"), "note").unwrap();
        self.run_command("sender", "send", &["blob"]).await;
    }

    async fn count_received_blobs(&self) -> usize {
        let output = self.run_command("recipient", "recv", &["--json"]).await;
        output
            .lines()
            .filter(|line| line.contains("bm90ZQ=="))
            .count()
    }
}

async fn start_cluster() -> (TempDir, LocalCluster, Devices) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(&directory, ClusterOptions::new(EXECUTABLE));
    let cluster = cluster.await.unwrap();
    let devices = Devices::create(cluster.get_url()).await;
    devices.send_blob().await;
    (directory, cluster, devices)
}

/// Restarts the nodes one at a time, and sends a blob while each is down.
async fn restart_nodes(cluster: &mut LocalCluster, devices: &Devices) {
    for id in (0..3).map(ProcessId::Node) {
        cluster.terminate(&[id]).await.unwrap();
        devices.send_blob().await;
        cluster.restart(id).await.unwrap();
        cluster.wait_until_healthy().await.unwrap();
    }
}

async fn assert_refused(subcommand: &str, directory: &Path, step: &str, expected: &str) {
    let message = get_failure_message(create_command(subcommand, directory, &[step])).await;
    assert!(message.contains(expected), "{message}");
}

async fn is_unauthorized(url: &RelayUrl) -> bool {
    let connector = GatewayConnector::new(url.clone());
    let result = connector.connect(ConnectOptions::default()).await;
    matches!(result, Err(ConnectError::Unauthorized))
}

#[tokio::test]
async fn rotates_the_relay_key_with_rolling_restarts() {
    let (directory, mut cluster, devices) = start_cluster().await;
    let directory = directory.path();
    assert_refused("rotate-key", directory, "activate", "no rotation").await;
    for _ in 0..2 {
        run_command("rotate-key", directory, &["start"]).await;
    }
    assert_refused(
        "rotate-key",
        directory,
        "activate",
        "has not loaded key_epoch=2",
    )
    .await;
    restart_nodes(&mut cluster, &devices).await;

    run_command("rotate-key", directory, &["activate"]).await;
    assert_refused(
        "rotate-key",
        directory,
        "finish",
        "does not announce key_epoch=2",
    )
    .await;
    cluster.reload_gateway(0).unwrap();
    let connector = GatewayConnector::new(cluster.get_url().clone());
    wait_until(async || connect(&connector).await.1.key_epoch == 2).await;

    run_command("rotate-key", directory, &["finish"]).await;
    restart_nodes(&mut cluster, &devices).await;
    for node in cluster.get_status().await.unwrap().nodes {
        assert_eq!(node.key_epochs, [2]);
    }
    assert_eq!(devices.count_received_blobs().await, 7);
}

#[tokio::test]
async fn rotates_the_access_token_with_an_overlap() {
    let (directory, mut cluster, devices) = start_cluster().await;
    let (directory, old_url) = (directory.path(), cluster.get_url().clone());
    let output = run_command("rotate-token", directory, &["start"]).await;
    assert_eq!(
        run_command("rotate-token", directory, &["start"]).await,
        output
    );
    let new_url: RelayUrl = output.parse().unwrap();
    assert_eq!(Manifest::load(directory).unwrap().url, new_url);
    assert_refused(
        "rotate-token",
        directory,
        "finish",
        "cannot connect to gateway-0",
    )
    .await;

    cluster.reload_gateway(0).unwrap();
    wait_until(async || !is_unauthorized(&new_url).await).await;
    devices.send_blob().await;
    for name in ["sender", "recipient"] {
        (devices.run_command(name, "set-relay", &["--relay", output.trim()])).await;
    }

    run_command("rotate-token", directory, &["finish"]).await;
    cluster.reload_gateway(0).unwrap();
    wait_until(async || is_unauthorized(&old_url).await).await;
    devices.send_blob().await;
    assert_eq!(devices.count_received_blobs().await, 3);
}
