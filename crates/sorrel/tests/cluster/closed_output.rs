//! Processes whose diagnostics cannot be written, as after a closed pipe or on a full disk.

use std::io::{PipeWriter, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_net::metrics::fetch_page;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::command_line::{create_command, stop_process};
use crate::{EXECUTABLE, wait_until, with_timeout};

fn create_closed_pipe() -> PipeWriter {
    std::io::pipe().unwrap().1
}

#[tokio::test]
async fn cluster_up_runs_without_standard_error() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("up", directory.path(), &["--nodes", "1"]);
    command.stdout(Stdio::piped()).stderr(create_closed_pipe());
    let mut child = command.spawn().unwrap();

    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(with_timeout(lines.next_line()).await.unwrap().is_some());
    stop_process(child).await;
}

#[tokio::test]
async fn servers_run_without_a_writable_log() {
    assert_servers_run(|| create_closed_pipe().into()).await;
}

#[tokio::test]
async fn servers_run_and_stop_while_nothing_reads_their_log() {
    let (mut stream, _peer) = UnixStream::pair().unwrap();
    stream.set_nonblocking(true).unwrap();
    while stream.write(b"\n").is_ok() {}
    stream.set_nonblocking(false).unwrap();
    assert_servers_run(|| OwnedFd::from(stream.try_clone().unwrap()).into()).await;
}

async fn assert_servers_run(create_error_output: impl Fn() -> Stdio) {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE);
    options.node_count = 1;
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    cluster.stop().await.unwrap();

    let start_server = |subcommand, id| -> Child {
        let mut command = Command::new(EXECUTABLE);
        command.args([subcommand, "--config"]);
        command.arg(cluster.get_config_file(id)).kill_on_drop(true);
        command.stderr(create_error_output()).spawn().unwrap()
    };
    let mut servers = [
        start_server("gateway", ProcessId::Gateway(0)),
        start_server("node", ProcessId::Node(0)),
    ];

    // The gateway is healthy only while it has a link to the node.
    let health_url = (cluster.get_manifest().gateways[0].metrics_url).replace("metrics", "health");
    wait_until(async || {
        for server in &mut servers {
            assert_eq!(server.try_wait().unwrap(), None);
        }
        (fetch_page(&health_url).await).is_ok_and(|page| page.status_code == 200)
    })
    .await;
    for server in servers {
        stop_process(server).await;
    }
}
