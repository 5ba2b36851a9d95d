//! A server's TLS connection on Tokio: for handshakes, and for links off the data path.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use super::TlsSocket;
use super::session::{Connection, Session, TlsBuffers};

/// A write encrypts at most this much, which bounds the unsent bytes.
const MAX_WRITE_BYTES: usize = 64 << 10;

thread_local!(static BUFFERS: RefCell<TlsBuffers> = RefCell::default());

/// Unlike the streams of `tokio-rustls`, it can become a [`TlsSocket`].
///
/// The end of the input is a read of no bytes, with or without a `close_notify`. So use it only for
/// messages that state their length.
pub struct TlsStream {
    stream: TcpStream,
    session: Box<Session>,
    plaintext: BytesMut,
    has_sent_close_notify: bool,
}

/// A blocked operation makes Tokio wait for the next edge.
struct Nonblocking<'a>(&'a TcpStream);

impl TlsStream {
    /// Runs a server's handshake. The caller applies a timeout.
    pub async fn accept(config: Arc<ServerConfig>, stream: TcpStream) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Self::run_handshake(Connection::Server(connection), stream).await
    }

    /// Runs a client's handshake. The caller applies a timeout.
    pub async fn connect(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
        stream: TcpStream,
    ) -> io::Result<Self> {
        let connection = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        Self::run_handshake(Connection::Client(connection), stream).await
    }

    /// Returns the results of the handshake.
    pub fn get_state(&self) -> &CommonState {
        self.session.get_state()
    }

    /// Takes the connection from Tokio, with its unread and unsent bytes.
    pub fn into_socket(self) -> io::Result<TlsSocket> {
        let stream = self.stream.into_std()?;
        Ok(TlsSocket::new(stream, self.session, &self.plaintext))
    }

    fn run_handshake(
        connection: Connection,
        stream: TcpStream,
    ) -> impl Future<Output = io::Result<Self>> {
        let session = Session::new(connection).map(Box::new);
        async {
            let mut this = Self {
                stream,
                session: session?,
                plaintext: BytesMut::new(),
                has_sent_close_notify: false,
            };
            loop {
                this.flush().await?;
                if !this.get_state().is_handshaking() {
                    return Ok(this);
                }
                poll_fn(|context| this.poll_receive(context)).await?;
            }
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            let stream = Nonblocking(&self.stream);
            match BUFFERS.with_borrow_mut(|buffers| {
                self.session.receive(stream, buffers, &mut self.plaintext)
            }) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    ready!(self.stream.poll_read_ready(context))?;
                }
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncBufRead for TlsStream {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.plaintext.is_empty() {
            // A peer that never pauses must not keep other tasks from running.
            let budget = ready!(tokio::task::coop::poll_proceed(context));
            match ready!(this.poll_receive(context)) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                result => result?,
            }
            budget.made_progress();
        }
        Poll::Ready(Ok(&this.plaintext))
    }

    fn consume(mut self: Pin<&mut Self>, byte_count: usize) {
        self.plaintext.advance(byte_count);
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let available = ready!(self.as_mut().poll_fill_buf(context))?;
        let byte_count = available.len().min(output.remaining());
        output.put_slice(&available[..byte_count]);
        self.consume(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let (this, bytes) = (self.get_mut(), &bytes[..bytes.len().min(MAX_WRITE_BYTES)]);
        let stream = Nonblocking(&this.stream);
        BUFFERS.with_borrow_mut(|buffers| this.session.send(stream, buffers, bytes))?;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while !this.session.flush(Nonblocking(&this.stream))? {
            ready!(this.stream.poll_write_ready(context))?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self;
        if !std::mem::replace(&mut this.has_sent_close_notify, true) {
            let stream = Nonblocking(&this.stream);
            BUFFERS.with_borrow_mut(|buffers| this.session.send_close_notify(stream, buffers))?;
        }
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl Read for Nonblocking<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(buffer)
    }
}

impl Write for Nonblocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
