//! The mailbox protocol through a gateway while processes fail and reload.

use std::collections::BTreeMap;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_gateway::GatewayConfig;
use sorrel_net::AccessToken;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::device::{CloseReason, GatewayConnector, MessageSocket, SocketError};
use sorrel_wire::frame::{DownstreamBody, Failure, Tag};
use sorrel_wire::mailbox::WriteResponse;
use sorrel_wire::{Cell, CellId, ReadKey};

use crate::mailbox_client::*;
use crate::{EXECUTABLE, wait_until, with_timeout};

/// Enough channels that every node coordinates some.
const MAILBOX_COUNT: usize = 24;

struct Client {
    socket: MessageSocket,
    mailboxes: Vec<Mailbox>,
    /// Per mailbox, the cells that were confirmed and not yet received.
    expected_cells: Vec<BTreeMap<CellId, Cell>>,
    tag_count: u64,
    rng: ChaCha20Rng,
}

impl Client {
    async fn connect(cluster: &LocalCluster) -> Self {
        let (socket, relay_key) = connect(&GatewayConnector::new(cluster.get_url().clone())).await;
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let create_mailbox = |_| Mailbox::new(ReadKey(rng.random()), &relay_key, &mut rng);
        Self {
            socket,
            mailboxes: (0..MAILBOX_COUNT).map(create_mailbox).collect(),
            expected_cells: vec![BTreeMap::new(); MAILBOX_COUNT],
            tag_count: 0,
            rng,
        }
    }

    async fn append(&mut self, index: usize) -> Result<(), Failure> {
        let cell = generate_cells(1, &mut self.rng).remove(0);
        let tag = self.allocate_tag();
        let (frame, nonce) =
            self.mailboxes[index].seal_append(tag, vec![cell.clone()], &mut self.rng);
        send_frames(&mut self.socket, [frame]);
        let mut frames = with_timeout(receive_frames(&mut self.socket)).await;
        assert!(frames.len() == 1 && frames[0].tag == tag);
        match frames.remove(0).body {
            DownstreamBody::Response(sealed) => {
                let response = self.mailboxes[index].open_response(nonce, sealed);
                assert!(matches!(response, WriteResponse::Confirmed { .. }));
                self.expected_cells[index].insert(cell.id, cell);
                Ok(())
            }
            DownstreamBody::Failure(failure) => Err(failure),
            body => panic!("unexpected {body:?}"),
        }
    }

    /// Appends a cell to every mailbox, and retries failures as a device does.
    async fn append_everywhere(&mut self) {
        for index in 0..MAILBOX_COUNT {
            wait_until(async || self.append(index).await.is_ok()).await;
        }
    }

    /// Asserts that each mailbox pushes its confirmed cells before it is caught up.
    async fn assert_delivery(&mut self, cluster: &LocalCluster) {
        let connector = GatewayConnector::new(cluster.get_url().clone());
        for index in 0..MAILBOX_COUNT {
            wait_until(async || self.drain_mailbox(&connector, index).await.is_ok()).await;
            assert_eq!(self.expected_cells[index].len(), 0);
        }
    }

    async fn drain_mailbox(
        &mut self,
        connector: &GatewayConnector,
        index: usize,
    ) -> Result<(), Failure> {
        let (mut socket, _) = connect(connector).await;
        let mailbox = &self.mailboxes[index];
        let (frame, mut subscription) = mailbox.seal_subscribe(Tag(0), &mut self.rng);
        send_frames(&mut socket, [frame]);
        loop {
            for frame in receive_frames(&mut socket).await {
                let (push, _) = match frame.body {
                    DownstreamBody::Push(sealed) => {
                        mailbox.open_push(&mut subscription, sealed, &mut self.rng)
                    }
                    DownstreamBody::Failure(failure) => return Err(failure),
                    body => panic!("unexpected {body:?}"),
                };
                self.expected_cells[index].retain(|_, cell| !push.cells.contains(cell));
                if push.is_caught_up {
                    return Ok(());
                }
            }
        }
    }

    fn allocate_tag(&mut self) -> Tag {
        self.tag_count += 1;
        Tag(self.tag_count)
    }
}

#[tokio::test]
async fn confirms_and_delivers_while_a_node_is_paused_or_dead() {
    let directory = tempfile::tempdir().unwrap();
    // With more nodes than replicas, subscriptions are redirected.
    let options = ClusterOptions {
        node_count: 5,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    cluster.pause(ProcessId::Node(0)).unwrap();
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
    cluster.resume(ProcessId::Node(0)).unwrap();
    cluster.wait_until_healthy().await.unwrap();

    cluster.kill(ProcessId::Node(1)).await.unwrap();
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
    assert!(!cluster.get_status().await.unwrap().healthy);
    cluster.restart(ProcessId::Node(1)).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
}

#[tokio::test]
async fn confirms_nothing_without_a_majority_and_keeps_cells_across_a_reopen() {
    let directory = tempfile::tempdir().unwrap();
    let [old_path, new_path] = ["old", "new"].map(|name| directory.path().join(name));
    let options = ClusterOptions::new(EXECUTABLE);
    let mut cluster = LocalCluster::start(&old_path, options.clone())
        .await
        .unwrap();
    let mut client = Client::connect(&cluster).await;
    client.append_everywhere().await;
    assert!(cluster.wipe_node(0).is_err());
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    cluster.kill(ProcessId::Node(2)).await.unwrap();
    assert_eq!(client.append(0).await, Err(Failure::Unavailable));

    let url = cluster.get_url().clone();
    drop(cluster);
    std::fs::rename(&old_path, &new_path).unwrap();
    let cluster = LocalCluster::start(&new_path, options).await.unwrap();
    assert_eq!(cluster.get_url(), &url);
    client.assert_delivery(&cluster).await;
    assert!(!old_path.exists());
}

#[tokio::test]
async fn gateway_reloads_on_sighup_and_drains_on_sigterm() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        node_count: 1,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    let config_file = cluster.get_config_file(ProcessId::Gateway(0));
    let mut config: GatewayConfig = load_toml(&config_file).unwrap();

    std::fs::write(&config_file, "access_tokens = 1").unwrap();
    cluster.reload_gateway(0).unwrap();
    let log_file = &cluster.get_manifest().gateways[0].log_file;
    let read_log = || std::fs::read_to_string(log_file).unwrap();
    wait_until(async || read_log().contains("kept the previous configuration")).await;
    client.append_everywhere().await;

    let mut url = cluster.get_url().clone();
    url.access_token = AccessToken::generate();
    config.access_tokens = vec![url.access_token.clone()];
    save_toml(&config_file, &config).unwrap();
    cluster.reload_gateway(0).unwrap();
    let result = with_timeout(client.socket.receive_message()).await;
    assert!(matches!(
        result,
        Err(SocketError::ClosedByPeer(CloseReason::Unauthorized))
    ));

    let (mut socket, _) = connect(&GatewayConnector::new(url)).await;
    let (stop_result, result) =
        tokio::join!(
            cluster.stop(),
            async move { socket.receive_message().await }
        );
    stop_result.unwrap();
    assert!(matches!(
        result,
        Err(SocketError::ClosedByPeer(CloseReason::Shutdown))
    ));
}
