//! An established device connection, on either end.
//!
//! The WebSocket library keeps a read buffer as large as the largest message so far. So its state
//! exists only while a message is in transit, and an idle connection holds just the TLS session.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use sorrel_wire::frame::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_websockets::{ClientBuilder, CloseCode, Limits, Message, ServerBuilder, WebSocketStream};

/// Carries binary messages of at most [`MAX_MESSAGE_BYTES`].
///
/// One task can serve both directions without deadlock: [`Self::queue_message`] does not wait,
/// and [`Self::receive_message`] also writes what is queued.
pub struct MessageSocket {
    /// `None` only during a transition.
    state: Option<State>,
    is_server: bool,
    unflushed_bytes: usize,
    /// Reading stops while the answer to a WebSocket ping is unsent, which bounds those answers.
    is_pong_unflushed: bool,
}

/// Why a gateway closes a connection, sent as the WebSocket close code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    /// Code 1001. Reconnect; another gateway may accept.
    #[error("the gateway is shutting down")]
    Shutdown,
    /// Code 1002.
    #[error("a frame was malformed or reused an open tag")]
    Malformed,
    /// Code 1009.
    #[error("a message exceeded max_bytes={MAX_MESSAGE_BYTES}")]
    MessageTooLarge,
    /// Code 4000.
    #[error("the connection was idle for too long")]
    Idle,
    /// Code 4001.
    #[error("the device did not read its messages")]
    SlowReader,
    /// Code 4002.
    #[error("the access token is no longer accepted")]
    Unauthorized,
}

/// Why a connection ended. Reconnect with backoff.
#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    /// The peer closed the connection without a known reason.
    #[error("the connection is closed")]
    Closed,

    /// The peer closed the connection and said why.
    #[error("the gateway closed the connection: {0}")]
    ClosedByPeer(CloseReason),

    /// The peer announced an oversize message.
    #[error("received a message above max_bytes={MAX_MESSAGE_BYTES}")]
    MessageTooLarge,

    /// The peer violated the WebSocket protocol or sent a text message.
    #[error("received a malformed WebSocket message")]
    Malformed,

    /// A socket or TLS error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

enum State {
    Idle(Box<TlsStream<TcpStream>>),
    Active(Box<WebSocketStream<CountingStream>>),
}

/// Tells whether the WebSocket library has buffered input, which it does not expose.
struct CountingStream {
    stream: Box<TlsStream<TcpStream>>,
    /// Bytes read, less the shortest encoding of each message returned. So it is never too low. A
    /// peer that fragments messages keeps it above zero, and the connection stays active.
    unparsed_bytes: usize,
}

const CLOSE_CODES: [(CloseReason, u16); 6] = [
    (CloseReason::Shutdown, 1001),
    (CloseReason::Malformed, 1002),
    (CloseReason::MessageTooLarge, 1009),
    (CloseReason::Idle, 4000),
    (CloseReason::SlowReader, 4001),
    (CloseReason::Unauthorized, 4002),
];

impl MessageSocket {
    pub(super) fn new(stream: TlsStream<TcpStream>) -> Self {
        Self {
            is_server: matches!(stream, TlsStream::Server(_)),
            state: Some(State::Idle(Box::new(stream))),
            unflushed_bytes: 0,
            is_pong_unflushed: false,
        }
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
    pub async fn receive_message(&mut self) -> Result<Bytes, SocketError> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// Returns the number of bytes queued since the queue was last empty.
    pub fn get_unflushed_bytes(&self) -> usize {
        self.unflushed_bytes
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
        loop {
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
            websocket.get_mut().unparsed_bytes -= get_least_frame_bytes(&message, is_server);
            if message.is_binary() {
                return Poll::Ready(Ok(message.into_payload().into()));
            } else if let Some((code, _)) = message.as_close() {
                let entry = CLOSE_CODES.iter().find(|entry| entry.1 == u16::from(code));
                return Poll::Ready(Err(entry.map_or(SocketError::Closed, |entry| {
                    SocketError::ClosedByPeer(entry.0)
                })));
            } else if message.is_text() {
                return Poll::Ready(Err(SocketError::Malformed));
            }
            self.is_pong_unflushed |= message.is_ping();
        }
    }

    /// Sends what is queued and `reason`, and waits for the peer to close its side, so that no
    /// reset overtakes the reason. The caller applies a timeout.
    pub async fn close(mut self, reason: CloseReason) -> Result<(), SocketError> {
        let code = CLOSE_CODES.iter().find(|entry| entry.0 == reason);
        let code = code.and_then(|entry| CloseCode::try_from(entry.1).ok());
        let websocket = self.activate();
        // After a protocol error this fails, because the library has queued its own close frame.
        let _ = websocket.start_send_unpin(Message::close(code, ""));
        websocket.flush().await?;
        let stream = &mut websocket.get_mut().stream;
        stream.shutdown().await?;
        tokio::io::copy_buf(stream, &mut tokio::io::sink()).await?;
        Ok(())
    }

    fn activate(&mut self) -> &mut WebSocketStream<CountingStream> {
        let websocket = match self.state.take().expect("transitions do not panic") {
            State::Active(websocket) => websocket,
            State::Idle(stream) => {
                let limits = Limits::default().max_payload_len(Some(MAX_MESSAGE_BYTES));
                let stream = CountingStream {
                    stream,
                    unparsed_bytes: 0,
                };
                Box::new(if self.is_server {
                    ServerBuilder::new().limits(limits).serve(stream)
                } else {
                    ClientBuilder::new().limits(limits).take_over(stream)
                })
            }
        };
        match self.state.insert(State::Active(websocket)) {
            State::Active(websocket) => websocket,
            State::Idle(_) => unreachable!("the state was just set"),
        }
    }

    fn deactivate_if_drained(&mut self) {
        self.state = match self.state.take() {
            Some(State::Active(websocket)) if websocket.get_ref().unparsed_bytes == 0 => {
                Some(State::Idle(websocket.into_inner().stream))
            }
            state => state,
        };
    }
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

impl AsyncRead for CountingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_bytes = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.unparsed_bytes += buffer.filled().len() - previous_bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
