//! Checks that the nodes can open requests under the relay key that the gateway announces. If they
//! cannot, its links are open and no new device can use it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use sorrel_net::link::LinkConnector;
use sorrel_wire::WriteKey;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{
    DownstreamBody, DownstreamFrame, Failure, GatewayLinkFrame, NodeLinkFrame, Tag, UpstreamBody,
    UpstreamFrame, decode_frames,
};
use sorrel_wire::mailbox::{WriteOperation, WriteRequest};
use sorrel_wire::relay_key::SignedRelayKey;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::config::{GatewayConfig, NodeAddress};
use crate::metrics::Metrics;

/// A node's keys change only when it restarts.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Above the 2 s after which a node fails a request that has no majority.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Several nodes are asked, because one may be down or have missed a rotation.
const MAX_NODE_COUNT: usize = 3;

const SEND_QUEUE_BYTES: usize = 1 << 10;

/// Keeps [`Metrics::unusable_relay_key`] up to date. It is 1 until a node has accepted the key.
pub(crate) fn watch_relay_key(
    connector: LinkConnector,
    mut config: watch::Receiver<Arc<GatewayConfig>>,
    metrics: Arc<Metrics>,
) -> impl Future<Output = Infallible> {
    metrics.unusable_relay_key.set(1);
    async move {
        let (mut last_result, mut retry_delay) = (None, MIN_RETRY_DELAY);
        loop {
            let current = Arc::clone(&config.borrow_and_update());
            if let Some(is_accepted) = probe_nodes(&connector, &current).await {
                metrics.unusable_relay_key.set((!is_accepted).into());
                if last_result.replace(is_accepted) != Some(false) && !is_accepted {
                    tracing::error!(
                        key_epoch = current.relay_key.get_key_epoch(),
                        "the nodes reject relay_key; copy config.toml from the current operator directory, and reload"
                    );
                }
            }
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
            let delay = match last_result {
                Some(true) => PROBE_INTERVAL,
                _ => retry_delay,
            };
            let is_new = |new: &Arc<GatewayConfig>| new.relay_key != current.relay_key;
            drop(timeout(delay, config.wait_for(is_new)).await);
        }
    }
}

/// Returns whether any node accepts the key, or `None` if none answers.
async fn probe_nodes(connector: &LinkConnector, config: &GatewayConfig) -> Option<bool> {
    let nodes = Vec::from_iter(config.nodes.sample(&mut rand::rng(), MAX_NODE_COUNT));
    let mut result = None;
    for node in nodes {
        let probe = probe_node(connector, node, config.relay_key);
        result = (timeout(PROBE_TIMEOUT, probe).await.ok().flatten()).or(result);
        if result == Some(true) {
            break;
        }
    }
    result
}

/// Reads a random slot, which stores nothing.
async fn probe_node(
    connector: &LinkConnector,
    node: &NodeAddress,
    relay_key: SignedRelayKey,
) -> Option<bool> {
    let Ok(channel) = Channel::initiate(&relay_key.get_unverified_key(), &mut rand::rng()) else {
        return Some(false);
    };
    let request = WriteRequest {
        write_key: WriteKey(rand::random()),
        operation: WriteOperation::ReadSlot,
    };
    let sealed = channel.seal(Context::Write, &request, &mut rand::rng());
    let frame = GatewayLinkFrame::Forward(UpstreamFrame {
        tag: Tag(0),
        body: UpstreamBody::FreeWrite(channel.get_header(), sealed),
    });
    let link = connector.connect(&node.address, node.id).await.ok()?;
    let (mut reader, sender) = link.split(SEND_QUEUE_BYTES);
    sender.send_frame(&frame).await.ok()?;
    loop {
        for frame in decode_frames(&reader.read_message().await.ok()?) {
            if let NodeLinkFrame::Forward(DownstreamFrame { body, .. }) = frame.ok()? {
                return Some(!matches!(
                    body,
                    DownstreamBody::Failure(Failure::UnknownKeyEpoch | Failure::Malformed)
                ));
            }
        }
    }
}
