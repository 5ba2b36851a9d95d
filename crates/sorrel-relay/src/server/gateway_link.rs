//! The task of one link from a gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use sorrel_net::link::Link;
use sorrel_wire::codec::{self, DecodeError};
use tokio::sync::mpsc;

use super::driver::{Event, Handle};
use crate::{ChannelCache, GatewayId, GatewaySession, SessionOutput};

/// When the send queue is full, the task waits and reads no further requests.
const SEND_QUEUE_BYTES: usize = 1 << 20;

/// One message can open hundreds of channels. Without a limit, the node would answer nothing for
/// so long that the gateway would end its subscriptions, which then open yet more channels.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub async fn serve_link(
    link: Link,
    gateway_id: GatewayId,
    cache: Arc<ChannelCache>,
    handle: Handle,
) {
    let session = GatewaySession::new(cache, rand::random());
    exchange_frames(link, gateway_id, session, &handle).await;
    // It fails only if the node has stopped.
    let _ = handle
        .gateway_events
        .send(Event::GatewayClosed(gateway_id))
        .await;
}

/// Returns when the link or the node ends.
async fn exchange_frames(
    link: Link,
    gateway_id: GatewayId,
    mut session: GatewaySession,
    handle: &Handle,
) -> Option<()> {
    let (mut reader, sender) = link.split(SEND_QUEUE_BYTES);
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let opened = Event::GatewayOpened(gateway_id, event_sender);
    handle.gateway_events.send(opened).await.ok()?;
    let mut output = SessionOutput::default();
    let mut unread = Bytes::new();
    loop {
        tokio::select! {
            batch = events.recv() => {
                for event in batch? {
                    session.handle_event(event, &mut output);
                }
                // Answers go first, so the requests that are read cannot outnumber them.
                for event in (0..events.len()).filter_map(|_| events.try_recv().ok()).flatten() {
                    session.handle_event(event, &mut output);
                }
            }
            message = reader.read_message(), if unread.is_empty() => unread = message.ok()?,
            () = std::future::ready(()), if !unread.is_empty() => {}
        }
        let is_time_used = open_frames(&mut session, &mut unread, &mut output)
            .inspect_err(|error| tracing::warn!(%error, "closing a gateway link"))
            .ok()?;
        for frame in output.frames.drain(..) {
            sender.send_frame(&frame).await.ok()?;
        }
        if !output.requests.is_empty() {
            let requests = std::mem::take(&mut output.requests);
            let event = Event::GatewayRequests(gateway_id, requests);
            handle.gateway_events.send(event).await.ok()?;
        }
        if is_time_used {
            tokio::task::yield_now().await;
        }
    }
}

/// Opens frames from the start of `message`. Returns whether that took a whole [`TIME_SLICE`].
fn open_frames(
    session: &mut GatewaySession,
    message: &mut Bytes,
    output: &mut SessionOutput,
) -> Result<bool, DecodeError> {
    let deadline = Instant::now() + TIME_SLICE;
    let mut remainder = &message[..];
    let mut is_time_used = false;
    while !remainder.is_empty() && !is_time_used {
        session.handle_frame(codec::decode_next(&mut remainder)?, output);
        is_time_used = Instant::now() >= deadline;
    }
    message.advance(message.len() - remainder.len());
    Ok(is_time_used)
}
