//! `sorrel cluster up` and `sorrel cluster status`.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use sorrel::cluster::{Manifest, ProcessEntry};
use sorrel_net::metrics::fetch_page;
use sorrel_net::secrets::NodeCredentials;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::{EXECUTABLE, wait_until, with_timeout};

pub fn create_command(subcommand: &str, directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["cluster", subcommand, "--dir"])
        .arg(directory);
    command.args(arguments).kill_on_drop(true);
    command
}

pub async fn start_cluster(directory: &Path, arguments: &[&str]) -> (Child, Manifest) {
    let mut command = create_command("up", directory, arguments);
    let errors = tempfile::NamedTempFile::new().unwrap();
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(errors.reopen().unwrap())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let Some(url) = with_timeout(lines.next_line()).await.unwrap() else {
        panic!("{}", std::fs::read_to_string(errors).unwrap());
    };
    let manifest = Manifest::load(directory).unwrap();
    assert_eq!(url, manifest.url.to_string());
    (child, manifest)
}

/// Sends SIGTERM, and expects a successful exit.
pub async fn stop_process(mut child: Child) {
    kill_process(convert_pid(child.id().unwrap()), Signal::TERM).unwrap();
    let status = with_timeout(child.wait()).await.unwrap();
    assert!(status.success(), "{status}");
}

pub async fn get_failure_message(mut command: Command) -> String {
    let output = with_timeout(command.output()).await.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn names_a_shortage_of_shards() {
    for (shard_count, expected) in [
        ("1", Some("3 nodes stay empty")),
        ("2", Some("add little space")),
        ("4", None),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_command("create", directory.path(), &["--shards", shard_count]);
        command.args(["--gateway", "gateway:7500", "--node"]);
        command.args((0..6).map(|index| format!("relay-{index}:7400")));
        let output = with_timeout(command.output()).await.unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{message}");
        assert_eq!(message.contains("shard shortage"), expected.is_some());
        assert!(message.contains(expected.unwrap_or_default()), "{message}");
    }
}

pub async fn assert_failure(
    subcommand: &str,
    directory: &Path,
    arguments: &[&str],
    expected: &str,
) {
    let message = get_failure_message(create_command(subcommand, directory, arguments)).await;
    assert!(message.contains(expected), "{message}");
}

/// Returns the standard output of a command that must succeed.
pub async fn run_command(subcommand: &str, directory: &Path, arguments: &[&str]) -> String {
    let output = create_command(subcommand, directory, arguments).output();
    let output = with_timeout(output).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn is_healthy(directory: &Path) -> bool {
    let output = create_command("status", directory, &["--json"])
        .output()
        .await
        .unwrap();
    let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["stored_cells"], 0);
    assert_eq!(status["healthy"], output.status.success());
    output.status.success()
}

fn list_entries(manifest: &Manifest) -> impl Iterator<Item = &ProcessEntry> {
    manifest.nodes.iter().chain(&manifest.gateways)
}

fn convert_pid(pid: u32) -> Pid {
    Pid::from_raw(pid as i32).unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let expand = |path: PathBuf| {
        if path.is_dir() {
            list_files(&path)
        } else {
            vec![path]
        }
    };
    paths.flat_map(expand).collect()
}

#[tokio::test]
async fn stops_its_children_on_a_signal_and_reopens_with_the_same_ports() {
    let directory = tempfile::tempdir().unwrap();
    let mut urls = Vec::new();
    for (signal, arguments) in [
        (Signal::TERM, ["--gateways", "2"].as_slice()),
        (Signal::INT, &["--mailbox-quota", "1 MB"]),
    ] {
        let (mut child, manifest) = start_cluster(directory.path(), arguments).await;
        assert_eq!((manifest.nodes.len(), manifest.gateways.len()), (3, 2));
        kill_process(convert_pid(manifest.nodes[0].pid), Signal::STOP).unwrap();
        kill_process(convert_pid(child.id().unwrap()), signal).unwrap();
        assert!(with_timeout(child.wait()).await.unwrap().success());
        assert!(
            list_entries(&manifest).all(|entry| test_kill_process(convert_pid(entry.pid)).is_err())
        );
        urls.push((manifest.url, manifest.nodes[2].metrics_url.clone()));
    }
    assert_eq!(urls[0], urls[1]);
    let config_file = directory.path().join("node-0/config.toml");
    let config: sorrel_relay::NodeConfig = sorrel_net::config::load_toml(&config_file).unwrap();
    assert_eq!(config.mailbox_quota.as_u64(), 1_000_000);
    assert!(!is_healthy(directory.path()).await);
    let message =
        get_failure_message(create_command("up", directory.path(), &["--nodes", "5"])).await;
    assert!(message.contains("has nodes=3, not nodes=5"), "{message}");
}

#[tokio::test]
async fn command_in_the_manifest_restarts_a_killed_node() {
    let directory = tempfile::tempdir().unwrap();
    let (_child, manifest) = start_cluster(directory.path(), &[]).await;
    let node = &manifest.nodes[1];
    kill_process(convert_pid(node.pid), Signal::KILL).unwrap();
    wait_until(async || test_kill_process(convert_pid(node.pid)).is_err()).await;
    assert!(!is_healthy(directory.path()).await);
    let mut command = Command::new(&node.command[0]);
    command
        .args(&node.command[1..])
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let _node = command.spawn().unwrap();
    wait_until(async || is_healthy(directory.path()).await).await;
}

#[tokio::test]
async fn rejected_size_leaves_the_cluster_usable() {
    let directory = tempfile::tempdir().unwrap();
    stop_process(start_cluster(directory.path(), &["--nodes", "1"]).await.0).await;
    for option in ["--mailbox-quota", "--node-capacity"] {
        let command = create_command("up", directory.path(), &[option, "64"]);
        let message = get_failure_message(command).await;
        assert!(message.contains("counts bytes"), "{message}");
    }
    stop_process(start_cluster(directory.path(), &[]).await.0).await;
}

#[tokio::test]
async fn manifest_names_the_configured_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    stop_process(start_cluster(&root, &["--nodes", "1"]).await.0).await;
    let (config_file, expected) = (root.join("node-0/config.toml"), root.join("node-0/moved"));
    let mut config: sorrel_relay::NodeConfig = sorrel_net::config::load_toml(&config_file).unwrap();
    config.data_directory = "moved".into();
    sorrel_net::config::save_toml(&config_file, &config).unwrap();
    std::fs::rename(root.join("node-0/data"), &expected).unwrap();

    let (_child, manifest) = start_cluster(&root, &[]).await;

    assert_eq!(manifest.nodes[0].data_dir, Some(expected));
}

#[tokio::test]
async fn leaves_no_orphan_when_it_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut child, manifest) = start_cluster(directory.path(), &["--nodes", "1"]).await;
    let message = get_failure_message(create_command("up", directory.path(), &[])).await;
    assert!(message.contains("already running"), "{message}");
    for entry in list_entries(&manifest) {
        assert_eq!(
            fetch_page(&entry.metrics_url).await.unwrap().status_code,
            200
        );
    }
    child.kill().await.unwrap();
    for entry in list_entries(&manifest) {
        wait_until(async || fetch_page(&entry.metrics_url).await.is_err()).await;
    }
}

#[tokio::test]
async fn keeps_secrets_private_and_away_from_gateways_and_data_directories() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let (_child, manifest) = start_cluster(&root, &["--nodes", "1"]).await;
    let node_secrets = NodeCredentials::load(&root.join("node-0/credentials"))
        .unwrap()
        .secrets;
    let signing_key: toml::Table =
        sorrel_net::config::load_toml(&root.join("operator/signing-key.toml")).unwrap();
    let secrets = [
        (
            String::from(node_secrets.relay_keys[0].seed.clone()),
            "node-0/credentials/secrets.toml",
        ),
        (
            signing_key["seed"].as_str().unwrap().to_owned(),
            "operator/signing-key.toml",
        ),
    ];
    let data_directory = manifest.nodes[0].data_dir.as_ref().unwrap();
    for path in list_files(&root)
        .iter()
        .filter(|path| !path.starts_with(data_directory))
    {
        let text = String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned();
        for (secret, expected_path) in &secrets {
            assert_eq!(
                text.contains(secret),
                path.ends_with(expected_path),
                "{path:?}"
            );
        }
        let mode = path.metadata().unwrap().permissions().mode();
        assert!(
            mode & 0o077 == 0 || path.ends_with("process.log"),
            "{path:?}"
        );
    }
}

#[tokio::test]
async fn creates_movable_directories_for_a_cluster_on_several_machines() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    // These addresses are only written to files. No command here listens on them or dials them.
    let arguments = "--node a.invalid:7400@East b.invalid:7400@west [2001:db8::1]:7400 \
                     --gateway g.invalid:443 --replace-after 1h --mailbox-quota 1MB";
    let arguments: Vec<_> = arguments.split(' ').collect();
    let url = run_command("create", root, &arguments).await;
    assert!(url.starts_with("sorrel1://g.invalid:443/"), "{url}");

    let config_file = root.join("node-2/config.toml");
    let mut config: sorrel_relay::NodeConfig = sorrel_net::config::load_toml(&config_file).unwrap();
    assert_eq!(config.listen_address.to_string(), "[::]:7400");
    assert_eq!(config.metrics_address.to_string(), "127.0.0.1:7401");
    assert_eq!(config.cluster.nodes[0].zone, "east");
    assert_eq!(config.cluster.nodes[2].address, "[2001:db8::1]:7400");
    assert_eq!(config.control.replace_after_s.get(), 3600);
    assert_eq!(config.mailbox_quota.as_u64(), 1_000_000);
    assert!(config.data_directory.is_relative() && config.credentials_directory.is_relative());

    assert_failure("create", root, &arguments, "already holds a cluster").await;

    config.data_directory = ".".into();
    config.listen_address = "127.0.0.1:0".parse().unwrap();
    config.metrics_address = config.listen_address;
    config.cluster.replication_factor = 0;
    sorrel_net::config::save_toml(&config_file, &config).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["node", "--config"]).arg(config_file);
    let message = get_failure_message(command).await;
    assert!(message.contains("is inside data_directory"), "{message}");
}

#[tokio::test]
async fn names_the_cause_of_a_failure() {
    let directory = tempfile::tempdir().unwrap();
    for (subcommand, arguments, expected) in [
        ("status", [].as_slice(), "holds no cluster"),
        ("drain", &["1"], "holds no cluster"),
        (
            "create",
            &["--node", "a", "--gateway", "b:1"],
            "expected HOST:PORT",
        ),
        (
            "create",
            &["--node", "0.0.0.0:1", "--gateway", "b:1"],
            "wildcard",
        ),
        (
            "create",
            &["--node", "a:1", "--gateway", "A:2"],
            "port=2 of host=a is used twice",
        ),
        (
            "create",
            &["--node", "a:1", "--gateway", "b:1", "--shards", "6"],
            "shard_count=6",
        ),
        (
            "create",
            &["--node", "a:1", "--gateway", "b:1", "--data-dir", "."],
            "nothing else",
        ),
        (
            "create",
            &["--node", "a:1", "--gateway", "b:443", "b:443"],
            "belongs in --public-address",
        ),
        (
            "create",
            &["--node", "a:1", "--gateway", "b:1", "--proxy-protocol"],
            "--public-address",
        ),
        ("up", &["--nodes", "0"], "nodes=0 is outside"),
        ("up", &["--replicas", "5"], "replicas=5 must be"),
        ("up", &["--mailbox-quota", "lots"], "--mailbox-quota"),
    ] {
        assert_failure(subcommand, directory.path(), arguments, expected).await;
    }
}

/// The kernel gives the files in `/proc/PID` to root if the process cannot be dumped: see `proc(5)`.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn server_with_no_core_dump_is_not_dumpable() {
    use std::os::unix::fs::MetadataExt;

    let directory = tempfile::tempdir().unwrap();
    let mut options = sorrel::cluster::ClusterOptions::new(EXECUTABLE);
    options.node_count = 1;
    let cluster = sorrel::cluster::LocalCluster::start(&directory, options);
    let mut cluster = cluster.await.unwrap();
    cluster.stop().await.unwrap();
    let node = &cluster.get_manifest().nodes[0];
    for (arguments, is_dumpable) in [([].as_slice(), true), (&["--no-core-dump"], false)] {
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).args(arguments);
        if rustix::process::getegid().is_root() {
            command.gid(1);
        }
        let child = command.kill_on_drop(true).spawn().unwrap();
        wait_until(async || fetch_page(&node.metrics_url).await.is_ok()).await;
        let metadata = std::fs::metadata(format!("/proc/{}/status", child.id().unwrap()));
        assert_eq!(metadata.unwrap().gid() != 0, is_dumpable);
        stop_process(child).await;
    }
}
