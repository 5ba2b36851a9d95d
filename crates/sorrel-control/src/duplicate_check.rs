//! Stops a process if another one is the node at its address.
//!
//! A replaced machine that returns elsewhere has the credentials of its successor. Each would take over
//! the other's links, and register its own incarnation without end. A node that cannot reach its own
//! address continues.

use std::time::Duration;

use sorrel_net::link::LinkConnector;
use sorrel_relay::NodeConfig;
use tokio::time::{sleep, timeout};

use super::protocol::{Request, Response};
use super::{ControlError, ControlPlane};

/// It delays each start and each registration of a node whose own address drops its packets.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Call it before the node listens, so that any process that answers is another one.
pub async fn check_address_is_unused(
    config: &NodeConfig,
    connector: &LinkConnector,
) -> Result<(), ControlError> {
    let node_id = config.node_id;
    let mut members = config.cluster.nodes.iter().chain(&config.member);
    let Some(member) = members.find(|member| member.node_id == node_id) else {
        return Ok(());
    };
    let address = member.address.clone();
    match timeout(
        CHECK_TIMEOUT,
        connector.connect_control(address.clone(), node_id),
    )
    .await
    {
        Ok(Ok(_)) => Err(ControlError::DuplicateNode { node_id, address }),
        _ => Ok(()),
    }
}

impl ControlPlane {
    /// Covers the nodes that propose no incarnation: a leader that nobody can dial never hears its
    /// successor's registration, and a stalled disk makes none durable. Returns only if the node must stop.
    pub(super) async fn watch_address(&self) -> ControlError {
        loop {
            sleep(CHECK_INTERVAL).await;
            let status = self.core.query_status().await;
            let is_suspect = status.is_some_and(|(status, map)| {
                let registered = map.find_node(self.node_id).map(|node| node.incarnation);
                status.is_disk_stalled || registered != Some(status.incarnation)
            });
            if (is_suspect || self.find_leader().is_some())
                && let Err(error) = self.check_address_is_own().await
            {
                return error;
            }
        }
    }

    /// Fails if the process at this node's address has another incarnation than this one.
    pub(super) async fn check_address_is_own(&self) -> Result<(), ControlError> {
        let node_id = self.node_id;
        let Some((before, map)) = self.core.query_status().await else {
            return Ok(());
        };
        let Some(address) = map.find_node(node_id).map(|node| node.address.clone()) else {
            return Ok(());
        };
        let request = Request::GET_BRIEF_REPORT;
        let call = (self.client).call_node((node_id, &address), &request, CHECK_TIMEOUT);
        if let Ok(Response::Report(report)) = call.await
            && report.status.incarnation != before.incarnation
            // This process may have drawn a new one meanwhile.
            && let Some((after, _)) = self.core.query_status().await
            && after.incarnation == before.incarnation
        {
            return Err(ControlError::DuplicateNode { node_id, address });
        }
        Ok(())
    }
}
