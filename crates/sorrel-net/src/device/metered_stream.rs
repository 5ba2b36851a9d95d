//! A TCP stream that measures how many bytes have crossed the network.
//!
//! It is below TLS, because one TLS record takes 16 s at 8 kbit/s.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::tcp_statistics::{TcpStatistics, TransferSample};

pub(super) struct MeteredStream {
    pub stream: TcpStream,
    pub received_bytes: u64,
    written_bytes: u64,
    last_statistics: TcpStatistics,
}

impl MeteredStream {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            received_bytes: 0,
            written_bytes: 0,
            last_statistics: TcpStatistics::default(),
        }
    }

    pub fn sample_transfer(&mut self) -> TransferSample {
        let statistics = TcpStatistics::read(self.stream.as_fd(), self.written_bytes);
        statistics.compare_with(std::mem::replace(&mut self.last_statistics, statistics))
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
