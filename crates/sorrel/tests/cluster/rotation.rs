//! Real devices keep their identities and their blobs while the token and the relay key rotate.

use std::path::Path;

use sorrel::cluster::{ClusterOptions, LocalCluster, Manifest, ProcessId};
use sorrel_gateway::GatewayConfig;
use sorrel_net::RelayUrl;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::device::{ConnectError, ConnectOptions, GatewayConnector};
use sorrel_net::metrics::fetch_page;
use sorrel_net::relay_url::HostPort;
use sorrel_net::secrets::NodeCredentials;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::command_line::{assert_failure, get_failure_message, run_command};
use crate::mailbox_client::connect;
use crate::{EXECUTABLE, wait_until, with_timeout};

/// Two devices of one group.
pub struct Devices(TempDir);

impl Devices {
    pub async fn create(url: &RelayUrl) -> Self {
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

    pub fn create_command(&self, name: &str, subcommand: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(["device", subcommand, "--dir", name])
            .args(arguments);
        command.current_dir(&self.0).kill_on_drop(true);
        command
    }

    pub async fn run_command(&self, name: &str, subcommand: &str, arguments: &[&str]) -> String {
        let output = self.create_command(name, subcommand, arguments).output();
        let output = with_timeout(output).await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn send_blob(&self) {
        std::fs::write(self.0.path().join("blob"), "note").unwrap();
        self.run_command("sender", "send", &["blob"]).await;
    }

    pub async fn count_received_blobs(&self) -> usize {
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
    assert_failure(subcommand, directory, &[step], expected).await;
}

/// Forwards connections to the gateway in `config_file` after a PROXY header, and returns its address.
async fn start_load_balancer(config_file: &Path) -> HostPort {
    let backend = load_toml::<GatewayConfig>(config_file)
        .unwrap()
        .listen_address;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = TcpStream::connect(backend).await?;
                server
                    .write_all(b"PROXY TCP4 127.0.0.1 127.0.0.1 1 2\r\n")
                    .await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    address.into()
}

/// Returns the epoch of the newest relay key in `directory`.
pub fn load_key_epoch(directory: &Path) -> u32 {
    let credentials = NodeCredentials::load(&directory.join("node-0/credentials")).unwrap();
    credentials.secrets.relay_keys.last().unwrap().key_epoch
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
    run_command("rotate-key", directory, &["start"]).await;
    let key_epoch = load_key_epoch(directory);
    assert!(key_epoch > 1);
    run_command("rotate-key", directory, &["start"]).await;
    assert_refused(
        "rotate-key",
        directory,
        "activate",
        &format!("has not loaded key_epoch={key_epoch}"),
    )
    .await;
    restart_nodes(&mut cluster, &devices).await;

    run_command("rotate-key", directory, &["activate"]).await;
    assert_refused(
        "rotate-key",
        directory,
        "finish",
        &format!("does not announce key_epoch={key_epoch}"),
    )
    .await;
    cluster.reload_gateway(0).unwrap();
    let connector = GatewayConnector::new(cluster.get_url().clone());
    wait_until(async || connect(&connector).await.1.key_epoch == key_epoch).await;

    run_command("rotate-key", directory, &["finish"]).await;
    restart_nodes(&mut cluster, &devices).await;
    for node in cluster.get_status().await.unwrap().nodes {
        assert_eq!(node.key_epochs, [key_epoch]);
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
        "gateway-0 does not accept the new token",
    )
    .await;

    cluster.reload_gateway(0).unwrap();
    wait_until(async || !is_unauthorized(&new_url).await).await;
    devices.send_blob().await;
    let metrics = fetch_page(&cluster.get_manifest().gateways[0].metrics_url)
        .await
        .unwrap();
    assert!(metrics.get_sample("sorrel_gateway_old_token_connections_total") >= Some(1.0));
    for name in ["sender", "recipient"] {
        (devices.run_command(name, "set-relay", &["--relay", output.trim()])).await;
    }

    run_command("rotate-token", directory, &["finish"]).await;
    cluster.reload_gateway(0).unwrap();
    wait_until(async || is_unauthorized(&old_url).await).await;
    devices.send_blob().await;
    assert_eq!(devices.count_received_blobs().await, 3);
}

#[tokio::test]
async fn reports_a_token_as_revoked_only_once_no_gateway_behind_a_load_balancer_accepts_it() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut options = ClusterOptions::new(EXECUTABLE);
    (options.node_count, options.gateway_count) = (1, 3);
    let mut cluster = LocalCluster::start(directory, options).await.unwrap();
    let mut old_urls = Vec::new();
    for id in (0..3).map(ProcessId::Gateway) {
        let path = cluster.get_config_file(id);
        let mut config: GatewayConfig = load_toml(&path).unwrap();
        config.proxy_protocol = true;
        save_toml(&path, &config).unwrap();
        cluster.restart(id).await.unwrap();
        old_urls.push(RelayUrl {
            gateways: vec![start_load_balancer(&path).await],
            ..cluster.get_url().clone()
        });
    }
    let public_address = old_urls[0].gateways[0].to_string();
    run_command("set-public-address", directory, &[&public_address]).await;

    let new_url = run_command("rotate-token", directory, &["start"]).await;
    assert_eq!(
        new_url.parse::<RelayUrl>().unwrap().gateways,
        old_urls[0].gateways
    );
    (0..3).for_each(|index| cluster.reload_gateway(index).unwrap());
    assert_refused("rotate-token", directory, "verify", "still valid").await;
    run_command("rotate-token", directory, &["finish"]).await;
    cluster.reload_gateway(0).unwrap();
    cluster.reload_gateway(2).unwrap();
    assert_refused(
        "rotate-token",
        directory,
        "verify",
        "gateway-1 still accepts",
    )
    .await;
    connect(&GatewayConnector::new(old_urls[1].clone())).await;

    // Neither a gateway that is no longer listed nor one that is down is overlooked.
    assert_eq!(
        run_command("remove-gateway", directory, &["1"]).await,
        new_url
    );
    assert_refused(
        "rotate-token",
        directory,
        "verify",
        "gateway-1 was removed but still runs",
    )
    .await;
    let stopped_ids = [1, 2].map(ProcessId::Gateway);
    cluster.terminate(&stopped_ids).await.unwrap();
    assert_refused(
        "rotate-token",
        directory,
        "verify",
        "gateway_ids=[2] did not report",
    )
    .await;

    cluster.restart(ProcessId::Gateway(2)).await.unwrap();
    assert_eq!(
        run_command("rotate-token", directory, &["verify"]).await,
        new_url
    );
    assert!(is_unauthorized(&old_urls[0]).await && is_unauthorized(&old_urls[2]).await);
}

#[tokio::test]
async fn node_stops_if_it_has_missed_the_rotation_of_the_relay_key() {
    let (directory, mut cluster, devices) = start_cluster().await;
    let (directory, id) = (directory.path(), ProcessId::Node(2));
    let secrets_file = directory.join("node-2/credentials/secrets.toml");
    let old_secrets = std::fs::read(&secrets_file).unwrap();
    run_command("rotate-key", directory, &["start"]).await;
    let expected_text = format!("has rotated to key_epoch={}", load_key_epoch(directory));
    for id in (0..2).map(ProcessId::Node) {
        cluster.restart(id).await.unwrap();
    }
    // The rotation does not wait for a node that is unreachable.
    cluster.pause(id).unwrap();
    run_command("rotate-key", directory, &["activate"]).await;
    cluster.reload_gateway(0).unwrap();
    cluster.resume(id).unwrap();
    wait_until(async || !cluster.reap_exited().unwrap().is_empty()).await;
    let log = std::fs::read_to_string(directory.join("node-2/process.log")).unwrap();
    assert!(log.contains(&expected_text), "{log}");
    devices.send_blob().await;

    // Without a gateway, only the other nodes' keys show that the old one is retired.
    run_command("rotate-key", directory, &["finish"]).await;
    cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    for id in (0..2).map(ProcessId::Node) {
        cluster.restart(id).await.unwrap();
    }
    let new_secrets = std::fs::read(&secrets_file).unwrap();
    std::fs::write(&secrets_file, old_secrets).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["node", "--config"])
        .arg(cluster.get_config_file(id));
    command.kill_on_drop(true);
    let message = get_failure_message(command).await;
    assert!(message.contains(&expected_text), "{message}");

    std::fs::write(&secrets_file, new_secrets).unwrap();
    cluster.restart(id).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
}
