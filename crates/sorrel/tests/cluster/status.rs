//! What `sorrel cluster status`, the metrics and the logs tell an operator.

use std::path::Path;

use futures_util::future::join_all;
use serde_json::Value;
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_gateway::GatewayConfig;
use sorrel_net::RELEASE_VERSION;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::metrics::fetch_page;
use sorrel_relay::NodeConfig;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::checked_client::Client;
use crate::command_line::{create_command, get_failure_message, run_command};
use crate::{EXECUTABLE, wait_until, with_timeout};

/// Returns the printed status, after checking that the exit code agrees with it.
async fn query_status(directory: &Path) -> Value {
    let output = create_command("status", directory, &["--json"]).output();
    let output = output.await.unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["healthy"], output.status.success());
    status
}

#[tokio::test]
async fn shows_the_version_of_every_process() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let cluster = LocalCluster::start(directory, ClusterOptions::new(EXECUTABLE));
    let cluster = cluster.await.unwrap();
    wait_until(async || query_status(directory).await["gateways"][0]["version"] == RELEASE_VERSION)
        .await;
    assert_eq!(
        query_status(directory).await["nodes"][2]["version"],
        RELEASE_VERSION
    );
    let text = run_command("status", directory, &["--wait"]).await;
    assert!(
        text.contains(&format!("3 nodes run version {RELEASE_VERSION}")),
        "{text}"
    );

    let manifest = cluster.get_manifest();
    for (kind, process) in [
        ("node", &manifest.nodes[0]),
        ("gateway", &manifest.gateways[0]),
    ] {
        let page = fetch_page(&process.metrics_url).await.unwrap();
        let name = format!("sorrel_{kind}_build_info{{version=\"{RELEASE_VERSION}\"}}");
        assert_eq!(page.get_sample(&name), Some(1.0));
        let log = std::fs::read_to_string(&process.log_file).unwrap();
        assert!(
            log.lines().next().unwrap().contains(RELEASE_VERSION),
            "{log}"
        );
    }
}

#[tokio::test]
async fn counts_the_capacity_as_used_space_and_is_unhealthy_above_the_watermark() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut options = ClusterOptions::new(EXECUTABLE);
    (options.node_count, options.node_capacity) = (1, Some(bytesize::ByteSize::kib(100)));
    let mut cluster = LocalCluster::start(directory, options.clone())
        .await
        .unwrap();
    let mut client = Client::connect(&cluster).await;
    for _ in 0..3 {
        client.append_everywhere().await;
    }
    let metrics_url = &cluster.get_manifest().nodes[0].metrics_url;
    wait_until(async || {
        let page = fetch_page(metrics_url).await.unwrap();
        page.get_sample("sorrel_node_used_percent") >= Some(72.0)
    })
    .await;
    run_command("status", directory, &["--wait"]).await;

    for index in 0..10 {
        wait_until(async || client.append(index).await.is_ok()).await;
    }
    // A full cluster still starts.
    cluster.stop().await.unwrap();
    drop(cluster);
    let _cluster = LocalCluster::start(directory, options).await.unwrap();
    let status = query_status(directory).await;
    assert_eq!(
        (&status["healthy"], &status["is_replicated"]),
        (&false.into(), &true.into())
    );
    assert_eq!(
        status["problems"][0],
        "node_ids=[0] refuse appends for lack of space"
    );
}

#[tokio::test]
async fn warns_when_a_drain_ends_zone_redundancy() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE);
    options.node_count = 5;
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    // With erased disks, the map is built from the configuration again.
    let node_ids = Vec::from_iter((0..5).map(ProcessId::Node));
    cluster.terminate(&node_ids).await.unwrap();
    for (index, id) in node_ids.into_iter().enumerate() {
        let path = cluster.get_config_file(id);
        let mut config: NodeConfig = load_toml(&path).unwrap();
        for (node, zone) in config
            .cluster
            .nodes
            .iter_mut()
            .zip(["a", "b", "c", "a", "b"])
        {
            node.zone = zone.to_owned();
        }
        save_toml(&path, &config).unwrap();
        cluster.wipe_node(index).unwrap();
        cluster.restart(id).await.unwrap();
    }
    cluster.wait_until_healthy().await.unwrap();

    for (subcommand, argument, is_warning_expected) in [
        ("drain", "0", false),
        ("drain", "2", true),
        ("status", "--wait", true),
    ] {
        let output =
            with_timeout(create_command(subcommand, directory.path(), &[argument]).output())
                .await
                .unwrap();
        assert!(output.status.success(), "{output:?}");
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(
            message.contains("zone redundancy is lost"),
            is_warning_expected,
            "{message}"
        );
    }
}

#[tokio::test]
async fn names_failed_writes_as_a_problem() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(&directory, ClusterOptions::new(EXECUTABLE));
    let mut cluster = cluster.await.unwrap();
    let mut clients = join_all((0..30).map(|_| Client::connect(&cluster))).await;
    for id in [1, 2].map(ProcessId::Node) {
        cluster.kill(id).await.unwrap();
    }
    wait_until(async || {
        join_all(clients.iter_mut().map(|client| client.append(0))).await;
        let problems = query_status(directory.path()).await["problems"].to_string();
        problems.contains("writes failed in the last 5 s")
    })
    .await;
}

#[tokio::test]
async fn names_a_dead_node_and_tells_it_of_its_removal() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut options = ClusterOptions::new(EXECUTABLE);
    options.node_count = 4;
    let mut cluster = LocalCluster::start(directory, options).await.unwrap();
    cluster.kill(ProcessId::Node(3)).await.unwrap();
    for arguments in [&[][..], &["--wait", "--timeout", "0s"]] {
        let message = get_failure_message(create_command("status", directory, arguments)).await;
        for expected in ["node_ids=[3] do not answer", "run `sorrel cluster remove`"] {
            assert!(message.contains(expected), "{message}");
        }
    }

    let log_file = cluster.get_manifest().nodes[3].log_file.clone();
    run_command("remove", directory, &["3"]).await;
    cluster.restart(ProcessId::Node(3)).await.unwrap();
    wait_for_log(&log_file, "this node was removed from the cluster").await;
}

#[tokio::test]
async fn gateway_logs_a_missing_proxy_header() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE);
    options.node_count = 1;
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let id = ProcessId::Gateway(0);
    cluster.kill(id).await.unwrap();
    let path = cluster.get_config_file(id);
    let mut config: GatewayConfig = load_toml(&path).unwrap();
    config.proxy_protocol = true;
    save_toml(&path, &config).unwrap();
    cluster.restart(id).await.unwrap();

    wait_until(
        async || match TcpStream::connect(config.listen_address).await {
            Ok(mut stream) => stream
                .write_all(b"\x16\x03\x01 a TLS ClientHello")
                .await
                .is_ok(),
            Err(_) => false,
        },
    )
    .await;

    let log_file = &cluster.get_manifest().gateways[0].log_file;
    wait_for_log(log_file, "without a PROXY header").await;
}

pub async fn wait_for_log(path: &Path, expected_text: &str) {
    wait_until(async || {
        std::fs::read_to_string(path)
            .unwrap()
            .contains(expected_text)
    })
    .await;
}
