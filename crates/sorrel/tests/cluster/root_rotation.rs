//! Real devices keep their group and their blobs while every key of the relay URL rotates.

use std::path::Path;

use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_net::RelayUrl;
use sorrel_net::device::{ConnectError, ConnectOptions, GatewayConnector};

use crate::EXECUTABLE;
use crate::command_line::{assert_failure, run_command};
use crate::rotation::Devices;

const NODE_IDS: [ProcessId; 3] = [ProcessId::Node(0), ProcessId::Node(1), ProcessId::Node(2)];

/// Restarts the processes one at a time, and sends a blob after each.
async fn restart_processes(cluster: &mut LocalCluster, ids: &[ProcessId], devices: &Devices) {
    for id in ids {
        cluster.terminate(&[*id]).await.unwrap();
        cluster.restart(*id).await.unwrap();
        cluster.wait_until_healthy().await.unwrap();
        devices.send_blob().await;
    }
}

/// Restarts each kind of process in turn, and requires `step` to be refused before that.
async fn deploy_files(
    cluster: &mut LocalCluster,
    directory: &Path,
    devices: &Devices,
    (step, cause): (&str, &str),
) {
    for ids in [
        &[ProcessId::Gateway(0)][..],
        &NODE_IDS,
        &[ProcessId::Notifier],
    ] {
        let expected_message = format!("{} {cause}", ids[0]);
        assert_failure("rotate-root", directory, &[step], &expected_message).await;
        restart_processes(cluster, ids, devices).await;
    }
}

async fn set_relay(devices: &Devices, name: &str, url: &str) {
    (devices.run_command(name, "set-relay", &["--relay", url])).await;
}

#[tokio::test]
async fn a_sleeping_device_follows_a_rotation_and_loses_nothing() {
    let (root, mut options) = (
        tempfile::tempdir().unwrap(),
        ClusterOptions::new(EXECUTABLE),
    );
    let (directory, key_file) = (&root.path().join("relay"), root.path().join("offline.toml"));
    options.push_origins = vec!["https://push.example".parse().unwrap()];
    let mut cluster = LocalCluster::start(directory, options).await.unwrap();
    let old_url = cluster.get_url().clone();
    let devices = Devices::create(&old_url).await;
    devices.send_blob().await;

    std::fs::rename(directory.join("operator/root-key.toml"), &key_file).unwrap();
    assert_failure("rotate-root", directory, &["start"], "--root-key").await;
    assert_failure("rotate-root", directory, &["finish"], "no rotation").await;
    let arguments = ["start", "--root-key", key_file.to_str().unwrap()];
    let url = run_command("rotate-root", directory, &arguments).await;
    assert_eq!(run_command("rotate-root", directory, &arguments).await, url);
    assert_failure("rotate-root", directory, &["verify"], "finish").await;
    let refusal = ("finish", "has not loaded its new certificate");
    deploy_files(&mut cluster, directory, &devices, refusal).await;

    // A member with the old URL adds a device with the new one.
    let code = (devices.run_command("new", "link", &["--relay", url.trim()])).await;
    devices.run_command("sender", "add", &[code.trim()]).await;
    set_relay(&devices, "sender", url.trim()).await;
    run_command("rotate-root", directory, &["finish"]).await;
    let refusal = ("verify", "still trusts the old authority");
    deploy_files(&mut cluster, directory, &devices, refusal).await;
    run_command("rotate-root", directory, &["verify"]).await;

    let access_token = url.parse::<RelayUrl>().unwrap().access_token;
    let connector = GatewayConnector::new(RelayUrl {
        access_token,
        ..old_url
    });
    let result = connector.connect(ConnectOptions::default()).await;
    assert!(matches!(result, Err(ConnectError::Untrusted)));
    set_relay(&devices, "recipient", url.trim()).await;
    for name in ["recipient", "new"] {
        let output = devices.run_command(name, "recv", &["--json"]).await;
        assert_eq!(output.matches("bm90ZQ==").count(), 11, "{output}");
        assert!(!output.contains("\"lost\""), "{output}");
    }
    let endpoint = ["--web-push", "https://push.example/1"];
    devices
        .run_command("recipient", "set-push", &endpoint)
        .await;
}
