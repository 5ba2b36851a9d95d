//! The task of one link from a gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sorrel_net::link::{Link, LinkReader, LinkSender, SendError};
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::take_shared_frames;
use tokio::sync::mpsc;

use super::driver::Handle;
use super::inbox::{Event, InboxSender};
use sorrel_relay::WINDOW_SIZE;
use sorrel_relay::{ChannelCache, GatewayEvent, GatewayId, GatewaySession, SessionOutput};

/// While the send queue is full, the task reads no requests. The node's limits on pending writes and
/// queued pushes bound what is added to it meanwhile.
const SEND_QUEUE_BYTES: usize = 1 << 20;

/// One message can open hundreds of channels. Without a limit, the node would answer nothing for
/// so long that the gateway would end its subscriptions, which then open yet more channels.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// After a message of this size more is usually waiting. The task then yields, so that the node
/// replicates the start of a burst while the rest is still being opened. Peer links do not, which
/// keeps them ahead of gateways under overload.
const LARGE_MESSAGE_BYTES: usize = 48 << 10;

pub async fn serve_link(
    link: Link,
    revocation: impl Future<Output = ()> + Send + 'static,
    gateway_id: GatewayId,
    cache: Arc<ChannelCache>,
    handle: Handle,
) {
    let session = GatewaySession::new(cache, rand::random());
    let Handle {
        inbox, scheduler, ..
    } = handle;
    let (reader, sender) = scheduler.split_link(link, SEND_QUEUE_BYTES);
    let task = async move {
        tokio::select! {
            biased;
            () = revocation => {}
            _ = exchange_frames(reader, sender, gateway_id, session, &inbox) => {}
        }
        // It fails only if the node has stopped.
        let _ = (inbox.gateway_events.send(Event::GatewayClosed(gateway_id))).await;
    };
    scheduler.run_task(task).await;
}

/// Returns when the link or the node ends.
async fn exchange_frames(
    mut reader: LinkReader,
    sender: LinkSender,
    gateway_id: GatewayId,
    mut session: GatewaySession,
    inbox: &InboxSender,
) -> Option<()> {
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let opened = Event::GatewayOpened(gateway_id, event_sender);
    inbox.gateway_events.send(opened).await.ok()?;
    let mut output = SessionOutput::default();
    let mut unread = Bytes::new();
    loop {
        // Events are sealed even while the gateway does not read, because their cells keep the
        // buffers of peer links allocated. The node hears of no progress then, so it stops pushing.
        let has_room = sender.has_room();
        tokio::select! {
            batch = events.recv() => seal_events(&mut session, batch?, &mut output, &sender).ok()?,
            result = sender.wait_for_room(), if !has_room => result.ok()?,
            message = reader.read_message(), if has_room && unread.is_empty() => {
                unread = message.ok()?;
            }
            () = std::future::ready(()), if has_room && !unread.is_empty() => {}
        }
        // Answers go first, so the requests that are read cannot outnumber them.
        for batch in (0..events.len()).filter_map(|_| events.try_recv().ok()) {
            seal_events(&mut session, batch, &mut output, &sender).ok()?;
        }
        if !has_room && !sender.has_room() {
            continue;
        }
        let is_large = unread.len() >= LARGE_MESSAGE_BYTES;
        let is_time_used = open_frames(&mut session, &mut unread, &mut output)
            .inspect_err(|error| tracing::warn!(%error, "closing a gateway link"))
            .ok()?;
        send_frames(&mut output, &sender).ok()?;
        if !output.requests.is_empty() {
            let requests = std::mem::take(&mut output.requests);
            inbox.send_requests(gateway_id, requests).await?;
        }
        if is_time_used || is_large {
            tokio::task::yield_now().await;
        }
    }
}

fn seal_events(
    session: &mut GatewaySession,
    events: Vec<GatewayEvent>,
    output: &mut SessionOutput,
    sender: &LinkSender,
) -> Result<(), SendError> {
    for event in events {
        session.handle_event(event, output);
        // At once, so that the next frame reuses memory that is in the CPU's cache.
        send_frames(output, sender)?;
    }
    Ok(())
}

fn send_frames(output: &mut SessionOutput, sender: &LinkSender) -> Result<(), SendError> {
    let mut frames = output.frames.drain(..);
    frames.try_for_each(|frame| sender.force_send_frame(&frame))
}

/// Opens frames from the start of `message`. Returns whether that took a whole [`TIME_SLICE`].
fn open_frames(
    session: &mut GatewaySession,
    message: &mut Bytes,
    output: &mut SessionOutput,
) -> Result<bool, DecodeError> {
    if message.is_empty() {
        return Ok(false);
    }
    let deadline = Instant::now() + TIME_SLICE;
    let mut frames = Vec::with_capacity(WINDOW_SIZE);
    while !message.is_empty() {
        take_shared_frames(message, WINDOW_SIZE, |frame| frames.push(frame))?;
        session.handle_frames(&mut frames, output);
        if Instant::now() >= deadline {
            return Ok(true);
        }
    }
    Ok(false)
}
