//! An established device connection, on either end.
//!
//! The WebSocket library keeps a read buffer as large as the largest message so far. So a
//! connection has that state only while a message is in transit, and an idle one holds just the TLS
//! session. Each thread keeps one drained state for the next message, in the CPU's cache.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use sorrel_wire::frame::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::Instant;
use tokio_rustls::TlsStream;
use tokio_websockets::{ClientBuilder, CloseCode, Limits, Message, ServerBuilder, WebSocketStream};

use super::metered_stream::MeteredStream;
use super::{CloseReason, SocketError, TransferSample};

/// While one message takes longer than this to arrive, the receiver sends an unsolicited WebSocket
/// pong (RFC 6455, section 5.5.3) at this interval. A sender behind a buffering proxy has no other
/// evidence that its bytes are moving.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Carries binary messages of at most [`MAX_MESSAGE_BYTES`].
///
/// One task can serve both directions without deadlock: [`Self::queue_message`] does not wait,
/// and [`Self::receive_message`] also writes what is queued.
pub struct MessageSocket {
    /// `None` only during a transition.
    state: Option<State>,
    is_server: bool,
    max_ping_interval_s: u16,
    unflushed_bytes: usize,
    /// Reading stops while the answer to a WebSocket ping is unsent, which bounds those answers.
    is_pong_unflushed: bool,
    /// Is set while a message is incomplete.
    heartbeat_time: Option<Instant>,
}

enum State {
    Idle(Box<TlsStream<MeteredStream>>),
    Active(Box<WebSocket>),
}

type WebSocket = WebSocketStream<CountingStream>;

thread_local! {
    /// For a client and for a server.
    static SPARE_WEBSOCKETS: [Cell<Option<Box<WebSocket>>>; 2] =
        const { [Cell::new(None), Cell::new(None)] };
}

/// Tells whether the WebSocket library has buffered input, which it does not expose.
#[derive(Default)]
struct CountingStream {
    /// `None` in a spare state.
    stream: Option<Box<TlsStream<MeteredStream>>>,
    /// Bytes read, less the shortest encoding of each message returned. So it is never too low. A
    /// peer that fragments messages keeps it above zero, and the connection stays active.
    unparsed_bytes: usize,
    bytes_since_message: usize,
}

/// Ends an endless message of empty fragments, which no rate limit would see.
const MAX_BYTES_WITHOUT_MESSAGE: usize = 4 * MAX_MESSAGE_BYTES;

impl MessageSocket {
    pub(super) fn new(stream: TlsStream<MeteredStream>, max_ping_interval_s: u16) -> Self {
        Self {
            max_ping_interval_s,
            is_server: matches!(stream, TlsStream::Server(_)),
            state: Some(State::Idle(Box::new(stream))),
            unflushed_bytes: 0,
            is_pong_unflushed: false,
            heartbeat_time: None,
        }
    }

    /// Returns the longest silence of the device that the gateway has announced to allow, or zero.
    pub fn get_max_ping_interval(&self) -> Duration {
        Duration::from_secs(self.max_ping_interval_s.into())
    }

    /// Queues `message`. The queue is unbounded: bound it by [`Self::get_unflushed_bytes`].
    pub fn queue_message(&mut self, message: Bytes) -> Result<(), SocketError> {
        self.unflushed_bytes += message.len().max(1);
        Ok(self.activate().start_send_unpin(Message::binary(message))?)
    }

    /// Queues `message` and waits until the kernel has everything queued.
    pub async fn send_message(&mut self, message: Bytes) -> Result<(), SocketError> {
        self.queue_message(message)?;
        self.flush().await
    }

    /// Waits until the kernel has everything queued. Cancel safe.
    pub async fn flush(&mut self) -> Result<(), SocketError> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Returns the next message, and meanwhile writes queued messages. Cancel safe.
    ///
    /// A WebSocket ping or pong yields an empty message, so that the caller can limit their rate.
    pub async fn receive_message(&mut self) -> Result<Bytes, SocketError> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// Returns the number of bytes queued since the queue was last empty.
    pub fn get_unflushed_bytes(&self) -> usize {
        self.unflushed_bytes
    }

    /// Returns the number of bytes read from the network, those of an incomplete message included.
    pub fn get_received_bytes(&mut self) -> u64 {
        self.get_metered_stream().received_bytes
    }

    /// Returns whether the socket keeps a read buffer, for input that it has not returned.
    pub fn has_buffered_input(&self) -> bool {
        matches!(&self.state, Some(State::Active(websocket)) if websocket.get_ref().unparsed_bytes > 0)
    }

    /// Asks the kernel for progress that reading does not show. It costs a system call.
    pub fn sample_transfer(&mut self) -> TransferSample {
        self.get_metered_stream().sample_transfer()
    }

    /// The polling form of [`Self::flush`].
    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        if self.unflushed_bytes > 0 || self.is_pong_unflushed {
            ready!(self.activate().poll_flush_unpin(context))?;
            self.unflushed_bytes = 0;
            self.is_pong_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }

    /// The polling form of [`Self::receive_message`].
    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, SocketError>> {
        let previous_bytes = self.get_received_bytes();
        let result = self.poll_message(context);
        if result.is_ready() {
            self.heartbeat_time = None;
        } else if self.get_received_bytes() > previous_bytes {
            self.send_due_heartbeat(context)?;
        }
        result
    }

    fn send_due_heartbeat(&mut self, context: &mut Context<'_>) -> Result<(), SocketError> {
        let now = Instant::now();
        let heartbeat_time = self.heartbeat_time.get_or_insert(now + HEARTBEAT_INTERVAL);
        // With unflushed output it would only wait in the queue.
        if *heartbeat_time <= now && self.unflushed_bytes == 0 {
            *heartbeat_time = now + HEARTBEAT_INTERVAL;
            self.unflushed_bytes = 1;
            self.activate().start_send_unpin(Message::pong(""))?;
            let _ = self.poll_flush(context)?;
        }
        Ok(())
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, SocketError>> {
        if self.poll_flush(context)?.is_pending() && self.is_pong_unflushed {
            return Poll::Pending;
        }
        if let Some(State::Idle(stream)) = &mut self.state {
            ready!(Pin::new(stream).poll_fill_buf(context)).map_err(convert_io_error)?;
        }
        let is_server = self.is_server;
        let websocket = self.activate();
        let Poll::Ready(item) = websocket.poll_next_unpin(context) else {
            // The library also flushes while it reads.
            if self.poll_flush(context)?.is_ready() {
                self.deactivate_if_drained();
            }
            return Poll::Pending;
        };
        let message = item.ok_or(SocketError::Closed)??;
        if let Some((code, _)) = message.as_close() {
            // Its bytes stay counted, so that no other connection gets the closed state.
            return Poll::Ready(Err(SocketError::from_close_code(code.into())));
        }
        let stream = websocket.get_mut();
        stream.unparsed_bytes -= get_least_frame_bytes(&message, is_server);
        stream.bytes_since_message = 0;
        self.is_pong_unflushed |= message.is_ping();
        Poll::Ready(if message.is_binary() {
            Ok(message.into_payload().into())
        } else if message.is_text() {
            Err(SocketError::Malformed)
        } else {
            Ok(Bytes::new())
        })
    }

    /// Sends what is queued and `reason`, and waits for the peer to close its side, so that no
    /// reset overtakes the reason. The caller applies a timeout.
    pub async fn close(mut self, reason: CloseReason) -> Result<(), SocketError> {
        let code = CloseCode::try_from(reason.get_code()).ok();
        let websocket = self.activate();
        // After a protocol error this fails, because the library has queued its own close frame.
        let _ = websocket.start_send_unpin(Message::close(code, ""));
        websocket.flush().await?;
        let stream = websocket.get_mut().stream.take();
        let mut stream = stream.expect("an active state has a stream");
        // The peer decides how long the rest takes, so it must not hold the buffers.
        drop(self);
        stream.shutdown().await?;
        tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await?;
        Ok(())
    }

    fn get_metered_stream(&mut self) -> &mut MeteredStream {
        match self.state.as_mut().expect("transitions do not panic") {
            State::Idle(stream) => stream.get_mut().0,
            State::Active(websocket) => websocket.get_mut().get_stream().get_mut().get_mut().0,
        }
    }

    fn activate(&mut self) -> &mut WebSocket {
        if !matches!(self.state, Some(State::Active(_))) {
            let Some(State::Idle(stream)) = self.state.take() else {
                unreachable!("transitions do not panic");
            };
            let spare = SPARE_WEBSOCKETS.with(|spares| spares[usize::from(self.is_server)].take());
            let mut websocket = spare.unwrap_or_else(|| create_websocket(self.is_server));
            websocket.get_mut().stream = Some(stream);
            self.state = Some(State::Active(websocket));
        }
        match &mut self.state {
            Some(State::Active(websocket)) => websocket,
            _ => unreachable!("the state was just set"),
        }
    }

    /// Call it only with nothing to write. The state then has no trace of this connection.
    fn deactivate_if_drained(&mut self) {
        self.state = match self.state.take() {
            Some(State::Active(mut websocket)) if websocket.get_ref().unparsed_bytes == 0 => {
                let stream = websocket.get_mut().stream.take();
                let index = usize::from(self.is_server);
                SPARE_WEBSOCKETS.with(|spares| spares[index].set(Some(websocket)));
                stream.map(State::Idle)
            }
            state => state,
        };
    }
}

fn create_websocket(is_server: bool) -> Box<WebSocket> {
    let limits = Limits::default().max_payload_len(Some(MAX_MESSAGE_BYTES));
    let stream = CountingStream::default();
    Box::new(if is_server {
        ServerBuilder::new().limits(limits).serve(stream)
    } else {
        ClientBuilder::new().limits(limits).take_over(stream)
    })
}

impl From<tokio_websockets::Error> for SocketError {
    fn from(error: tokio_websockets::Error) -> Self {
        match error {
            tokio_websockets::Error::Io(error) => convert_io_error(error),
            tokio_websockets::Error::AlreadyClosed => Self::Closed,
            tokio_websockets::Error::PayloadTooLong { .. } => Self::MessageTooLarge,
            _ => Self::Malformed,
        }
    }
}

fn convert_io_error(error: io::Error) -> SocketError {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => SocketError::Closed,
        io::ErrorKind::FileTooLarge => SocketError::MessageTooLarge,
        _ => SocketError::Io(error),
    }
}

/// Returns the length of `message` as one frame (RFC 6455, section 5.2).
fn get_least_frame_bytes(message: &Message, is_masked: bool) -> usize {
    let payload_bytes = message.as_payload().len();
    let header_bytes = match payload_bytes {
        0..=125 => 2,
        126..=0xffff => 4,
        _ => 10,
    };
    header_bytes + if is_masked { 4 } else { 0 } + payload_bytes
}

impl CountingStream {
    fn get_stream(&mut self) -> Pin<&mut TlsStream<MeteredStream>> {
        Pin::new(self.stream.as_mut().expect("an active state has a stream"))
    }
}

impl AsyncRead for CountingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_bytes = buffer.filled().len();
        ready!(self.get_stream().poll_read(context, buffer))?;
        let read_bytes = buffer.filled().len() - previous_bytes;
        self.unparsed_bytes += read_bytes;
        self.bytes_since_message += read_bytes;
        if self.bytes_since_message > MAX_BYTES_WITHOUT_MESSAGE {
            return Poll::Ready(Err(io::ErrorKind::FileTooLarge.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream
            .as_ref()
            .is_some_and(AsyncWrite::is_write_vectored)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream().poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device::{ConnectOptions, DeviceAcceptor, GatewayConnector};
    use crate::listener::{accept_connection, bind_listener};
    use crate::{AccessToken, CertificateAuthority, RelayUrl, Role};

    /// The header of a frame from a client, with a mask of zeros.
    const fn encode_header(first_byte: u8, payload_bytes: u8) -> [u8; 6] {
        [first_byte, 0x80 | payload_bytes, 0, 0, 0, 0]
    }

    async fn connect_sockets() -> (MessageSocket, MessageSocket) {
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(Role::Gateway).unwrap();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let tokens = [AccessToken::generate()];
        let connector = GatewayConnector::new(RelayUrl {
            gateways: vec![listener.local_addr().unwrap().into()],
            trust_anchor: credentials.get_trust_anchor(),
            root_chain: Default::default(),
            verifying_key: sorrel_wire::signature::VerifyingKey([3; 32]),
            access_token: tokens[0].clone(),
        });
        let options = ConnectOptions {
            timeout: Duration::from_secs(60),
            ..ConnectOptions::default()
        };
        let acceptor = DeviceAcceptor::new(&credentials).unwrap();
        let accept = async {
            acceptor
                .accept(accept_connection(&listener).await.0, &tokens)
                .await
        };
        let (client, server) = tokio::join!(connector.connect(options), accept);
        (client.unwrap(), server.unwrap().0)
    }

    async fn write_bytes(socket: &mut MessageSocket, bytes: &[u8]) {
        let mut stream = socket.activate().get_mut().get_stream();
        stream.write_all(bytes).await.unwrap();
        stream.flush().await.unwrap();
    }

    /// `queue_message` calls `start_send` without `poll_ready`, which `Sink` does not allow in general.
    #[tokio::test]
    async fn queues_messages_beyond_the_flush_threshold_of_the_library() {
        let (mut client, mut server) = connect_sockets().await;
        let messages = Vec::from_iter((0..=255).map(|byte| Bytes::from(vec![byte; 64 << 10])));
        for message in &messages {
            client.queue_message(message.clone()).unwrap();
        }
        let receive_messages = async {
            for expected in &messages {
                let mut message = Bytes::new();
                while message.is_empty() {
                    message = server.receive_message().await.unwrap();
                }
                assert_eq!(&message, expected);
            }
        };
        tokio::join!(client.flush(), receive_messages).0.unwrap();
    }

    #[tokio::test]
    async fn reports_pings_and_ends_a_message_of_endless_empty_fragments() {
        let (mut client, mut server) = connect_sockets().await;
        write_bytes(&mut client, &encode_header(0x89, 0)).await;
        assert!(server.receive_message().await.unwrap().is_empty());

        write_bytes(&mut client, &encode_header(0x02, 0)).await;
        let fragments = encode_header(0x00, 0).repeat(MAX_BYTES_WITHOUT_MESSAGE / 6 + 1);
        let (result, ()) = tokio::join!(
            server.receive_message(),
            write_bytes(&mut client, &fragments)
        );
        assert!(matches!(result, Err(SocketError::MessageTooLarge)));
    }

    #[tokio::test]
    async fn keeps_a_partial_message_from_other_connections_of_the_thread() {
        let (mut client, mut server) = connect_sockets().await;
        let (mut other_client, mut other_server) = connect_sockets().await;
        // A first fragment, half of a header, the rest of it, and the last fragment's payload.
        let first_fragment = [&encode_header(0x02, 1)[..], b"a"].concat();
        let header = encode_header(0x80, 1);
        for part in [&first_fragment[..], &header[..3], &header[3..]] {
            write_bytes(&mut client, part).await;
            other_client.send_message("other".into()).await.unwrap();
            let delay = Duration::from_millis(20);
            assert!(
                tokio::time::timeout(delay, server.receive_message())
                    .await
                    .is_err()
            );
            assert_eq!(other_server.receive_message().await.unwrap(), "other");
            assert!(
                tokio::time::timeout(delay, other_server.receive_message())
                    .await
                    .is_err()
            );
        }
        write_bytes(&mut client, b"b").await;
        assert_eq!(server.receive_message().await.unwrap(), "ab");
    }
}
