//! Accepts links, and hands each to the control plane or to the driver.

use std::collections::BTreeSet;
use std::sync::Arc;

use sorrel_net::Role;
use sorrel_net::event_loop::QueueSender;
use sorrel_net::link::{Link, LinkAcceptor, LinkListener};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::driver::Command;
use super::peer_links::LinkEvent;
use sorrel_control::ControlPlane;
use sorrel_relay::GatewayId;

/// Several times the links that gateways and peers open at once when a node starts.
const MAX_HANDSHAKE_COUNT: usize = 4096;

pub async fn accept_links(
    listener: Arc<TcpListener>,
    acceptor: LinkAcceptor,
    commands: QueueSender<Command>,
    control: Arc<ControlPlane>,
) {
    let mut listener = LinkListener::new(&listener, acceptor, MAX_HANDSHAKE_COUNT);
    let mut links = JoinSet::new();
    let mut logged_ids = BTreeSet::new();
    let mut logged_digests = BTreeSet::new();
    for link_number in 0.. {
        let link = listener.accept_link().await;
        while links.try_join_next().is_some() {}
        if control.is_link_revoked(&link) {
            if logged_digests.insert(link.get_certificate_digest().to_owned()) {
                tracing::warn!(
                    "refusing the links of a removed gateway; stop it and erase its directory"
                );
            }
            continue;
        }
        if let role @ Role::Node(node_id) = link.get_peer_role()
            && control.get_connector().is_excluded(role)
        {
            if logged_ids.insert(node_id) {
                tracing::warn!(
                    node_id = node_id.0,
                    "refusing the links of a removed node; stop it and erase its directory"
                );
            }
            continue;
        }
        let (commands, control) = (commands.clone(), Arc::clone(&control));
        links.spawn(async move { serve_link(link, link_number, &commands, &control).await });
    }
}

/// Returns `None` if the link or the node has ended early.
async fn serve_link(
    link: Link,
    link_number: u64,
    commands: &QueueSender<Command>,
    control: &ControlPlane,
) -> Option<()> {
    match link.get_peer_role() {
        _ if link.is_control() => control.serve_link(link).await,
        Role::Gateway => {
            let revocation = control.admit_gateway(&link).await?;
            let (gateway_id, socket) = (GatewayId(link_number), link.into_socket().ok()?);
            let (close_signal, closed) = oneshot::channel();
            (commands.send(Command::OpenGateway(gateway_id, socket, close_signal))).ok()?;
            tokio::select! {
                () = revocation => commands.send(Command::CloseGateway(gateway_id)).ok()?,
                _ = closed => {}
            }
        }
        Role::Node(node_id) => {
            let (socket, is_dialed) = (link.into_socket().ok()?, false);
            let event = LinkEvent::Opened { socket, is_dialed };
            commands.send(Command::PeerLink(node_id, event)).ok()?;
        }
        Role::Operator | Role::Notifier => {}
    }
    Some(())
}
