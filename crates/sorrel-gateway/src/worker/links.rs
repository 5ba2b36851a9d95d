//! A worker's sockets to the nodes and the notifier.

use std::time::Instant;

use sorrel_net::event_loop::Readiness;
use sorrel_net::link::{LinkError, LinkSocket};
use sorrel_wire::codec::DecodeError;
use tokio::sync::oneshot;

use super::{LINK_KIND, Worker, encode_token};
use crate::router::{LinkDirective, Peer};

/// Further input of a link waits for the next round, so that the devices get the earlier one.
const MAX_READS_PER_ROUND: usize = 4;

pub(crate) struct OpenLink {
    pub peer: Peer,
    pub socket: LinkSocket,
    /// The connector opens the next link when this is dropped.
    pub _end_notice: oneshot::Sender<()>,
}

/// Why a link ended.
#[derive(Debug, thiserror::Error)]
enum LinkEnd {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Worker {
    pub(super) fn add_link(&mut self, link: OpenLink, now: Instant) {
        match link.peer {
            Peer::Node(node_id) => self.router.handle_link_opened(node_id),
            Peer::Notifier => self.router.set_notifier_link(true, now),
        }
        let index = self.links.insert(link);
        let socket = self.links[index].socket.get_tls();
        if let Err(error) = self
            .event_loop
            .register(socket, encode_token(LINK_KIND, index))
        {
            self.close_link(index, &LinkError::from(error).into(), now);
        }
    }

    pub(super) fn handle_link_readiness(&mut self, index: usize, event: Readiness, now: Instant) {
        if let Err(error) = self.links[index]
            .socket
            .get_tls_mut()
            .handle_readiness(event)
        {
            self.close_link(index, &LinkError::from(error).into(), now);
        }
    }

    pub(super) fn read_links(&mut self, now: Instant) {
        self.visit_links(now, |worker, index| worker.read_link(index, now));
    }

    pub(super) fn write_links(&mut self, now: Instant) {
        self.visit_links(now, |worker, index| {
            let link = &mut worker.links[index];
            match worker.router.get_link_directive(link.peer) {
                LinkDirective::Wait => Ok(()),
                LinkDirective::Send(frames) => {
                    Ok(link.socket.send(&mut worker.buffers.tls, frames)?)
                }
                LinkDirective::Close => Err(LinkError::Closed.into()),
            }
        });
    }

    /// Closes each link for which `visit` fails.
    fn visit_links(
        &mut self,
        now: Instant,
        visit: impl Fn(&mut Self, usize) -> Result<(), LinkEnd>,
    ) {
        for index in 0..self.links.capacity() {
            if self.links.contains(index)
                && let Err(error) = visit(self, index)
            {
                self.close_link(index, &error, now);
            }
        }
    }

    fn read_link(&mut self, index: usize, now: Instant) -> Result<(), LinkEnd> {
        let OpenLink { peer, socket, .. } = &mut self.links[index];
        for _ in 0..MAX_READS_PER_ROUND {
            if !socket.get_tls().is_readable() {
                return Ok(());
            }
            socket.receive(&mut self.buffers.tls)?;
            while let Some(message) = socket.next_message()? {
                match *peer {
                    Peer::Node(node_id) => {
                        self.router
                            .handle_node_message(node_id, message.freeze(), now)?
                    }
                    Peer::Notifier => self.router.handle_notifier_message(&message, now)?,
                }
            }
        }
        self.has_more_work = true;
        Ok(())
    }

    fn close_link(&mut self, index: usize, error: &LinkEnd, now: Instant) {
        // Its requests move to links that this round may have written already.
        self.has_more_work = true;
        match self.links.remove(index).peer {
            Peer::Node(node_id) => {
                tracing::warn!(node_id = node_id.0, %error, "node link is lost");
                self.router.handle_link_closed(node_id, now);
            }
            Peer::Notifier => {
                tracing::warn!(%error, "notifier link is lost");
                self.router.set_notifier_link(false, now);
            }
        }
    }
}
