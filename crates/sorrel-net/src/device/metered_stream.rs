//! A TCP stream that measures how many bytes have crossed the network.
//!
//! It is below TLS, because one TLS record takes 16 s at 8 kbit/s.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The state of the kernel's send queue, compared with the previous sample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SendQueueSample {
    /// The peer's TCP has acknowledged everything. That is no progress: a proxy that discards a
    /// connection's data acknowledges it too.
    Empty,
    /// Bytes are queued, and none that were queued at the previous sample have been acknowledged.
    Waiting,
    /// Bytes were queued at both samples, and the peer's TCP acknowledged some in between.
    Advancing,
}

pub(super) struct MeteredStream {
    pub stream: TcpStream,
    pub received_bytes: u64,
    written_bytes: u64,
    /// The acknowledged bytes at the previous sample, unless the queue was empty then.
    sampled_bytes: Option<u64>,
}

impl MeteredStream {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            received_bytes: 0,
            written_bytes: 0,
            sampled_bytes: None,
        }
    }

    pub fn sample_send_queue(&mut self) -> SendQueueSample {
        // If the system refuses the query, received bytes remain as evidence of progress.
        let queued_bytes = read_unacknowledged_bytes(self.stream.as_fd()).unwrap_or(0);
        let previous_bytes = self.sampled_bytes;
        self.sampled_bytes =
            (queued_bytes > 0).then(|| self.written_bytes.saturating_sub(queued_bytes));
        match (previous_bytes, self.sampled_bytes) {
            (_, None) => SendQueueSample::Empty,
            (Some(previous), Some(current)) if current > previous => SendQueueSample::Advancing,
            _ => SendQueueSample::Waiting,
        }
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_bytes = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.received_bytes += (buffer.filled().len() - previous_bytes) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written_bytes = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        self.written_bytes += written_bytes as u64;
        Poll::Ready(Ok(written_bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = Pin::new(&mut self.stream);
        let written_bytes = ready!(stream.poll_write_vectored(context, slices))?;
        self.written_bytes += written_bytes as u64;
        Poll::Ready(Ok(written_bytes))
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

/// Returns the bytes that are unsent or unacknowledged: `SIOCOUTQ` of `tcp(7)`, which equals
/// `TIOCOUTQ`, or Apple's `SO_NWRITE`.
#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps these queries")]
fn read_unacknowledged_bytes(socket: BorrowedFd<'_>) -> Option<u64> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&socket);
    let mut queued_bytes: libc::c_int = 0;
    let output = &raw mut queued_bytes;
    // SAFETY: `descriptor` is open, and the call writes one `c_int` to `output`.
    #[cfg(not(target_vendor = "apple"))]
    let status = unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, output) };
    // SAFETY: the same, and `length` is the size of `output`.
    #[cfg(target_vendor = "apple")]
    let status = unsafe {
        let mut length = size_of::<libc::c_int>() as libc::socklen_t;
        let (level, name) = (libc::SOL_SOCKET, libc::SO_NWRITE);
        libc::getsockopt(descriptor, level, name, output.cast(), &raw mut length)
    };
    u64::try_from(queued_bytes).ok().filter(|_| status == 0)
}
