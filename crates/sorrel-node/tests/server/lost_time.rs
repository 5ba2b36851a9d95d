//! A node whose peers' clocks have gained on its own, as after a return to a snapshot with memory.

use std::time::Duration;

use sorrel_net::Role;
use sorrel_relay::map::Incarnation;
use sorrel_relay::message::PeerMessage;
use sorrel_wire::frame::{NodeId, decode_frames};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::deployment::TIMEOUT;
use crate::{CONFIRMED, READ_KEY, build_cells};

/// Plays node 1 on another machine, whose clock is an hour ahead, until the link closes.
async fn answer_with_later_clock(cluster: &Cluster) {
    let role = Role::Node(NodeId(1));
    let (mut reader, sender) = cluster.deployment.connect_as(role, 0).await;
    while let Ok(bytes) = reader.read_message().await {
        for message in decode_frames(&bytes).map(Result::unwrap) {
            if let PeerMessage::Heartbeat(mut heartbeat) = message {
                heartbeat.wall_time_ms += 3_600_000;
                heartbeat.machine_id = 0;
                let _ = sender.send_frame(&PeerMessage::Heartbeat(heartbeat)).await;
            }
        }
    }
}

/// Shows node 0 the clock of a peer on another machine. Its real peers share its own.
async fn introduce_remote_peer(cluster: &Cluster) {
    let role = Role::Node(NodeId(1));
    let (mut reader, sender) = cluster.deployment.connect_as(role, 0).await;
    loop {
        let bytes = reader.read_message().await.unwrap();
        for message in decode_frames(&bytes).map(Result::unwrap) {
            match message {
                PeerMessage::Heartbeat(mut heartbeat) => {
                    // The node then records nothing else of it.
                    heartbeat.history.incarnation = Incarnation::LOST;
                    (heartbeat.observed_history, heartbeat.witnessed_generation) = (None, None);
                    heartbeat.machine_id = 0;
                    let probe = PeerMessage::ClockProbe(Duration::ZERO);
                    for message in [PeerMessage::Heartbeat(heartbeat), probe] {
                        sender.send_frame(&message).await.unwrap();
                    }
                }
                PeerMessage::ClockEcho(_) => return,
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn node_that_has_lost_time_starts_again_without_its_runtime_file() {
    let mut cluster = Cluster::start(3).await;
    let mut gateway = cluster.connect_gateway(0).await;
    let response = gateway.append(&READ_KEY, build_cells(0..10)).await;
    assert_eq!(response, CONFIRMED);
    cluster.stop_node(1);
    cluster.stop_node(2);
    introduce_remote_peer(&cluster).await;

    let wait_for_restart = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            let report = cluster.deployment.query_status().await;
            let status = report.nodes.first().and_then(|node| node.status.as_ref());
            if status.is_some_and(|status| status.counters.confirmed_updates == 0) {
                break;
            }
        }
    };
    timeout(TIMEOUT, answer_with_later_clock(&cluster))
        .await
        .unwrap();
    timeout(TIMEOUT, wait_for_restart).await.unwrap();
    cluster.start_node(1);

    // With its runtime file, one of the two witnesses would be enough.
    let wait_for_second_witness = async {
        loop {
            let report = cluster.deployment.query_status().await;
            let status = report.nodes.first().and_then(|node| node.status.as_ref());
            if status.is_some_and(|status| status.can_skip_wait) {
                break;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_for_second_witness).await.unwrap();
    cluster.start_node(2);
    cluster.deployment.wait_until_healthy(30).await;
}
