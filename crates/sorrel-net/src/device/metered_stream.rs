//! A TCP stream that measures how many bytes have crossed the network.
//!
//! It is below TLS, because one TLS record takes 16 s at 8 kbit/s. It also reads ahead, since the TLS
//! library asks for 4 KiB at a time, which is less than most uploads.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::TransferSample;
use super::tcp_statistics::TcpStatistics;

const READ_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// A connection holds a buffer only until it has drained it.
    static SPARE_BUFFER: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

pub(super) struct MeteredStream {
    pub stream: TcpStream,
    /// Never empty.
    unread_input: Option<BytesMut>,
    pub received_bytes: u64,
    written_bytes: u64,
    last_statistics: TcpStatistics,
}

impl MeteredStream {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            unread_input: None,
            received_bytes: 0,
            written_bytes: 0,
            last_statistics: TcpStatistics::default(),
        }
    }

    pub fn sample_transfer(&mut self) -> TransferSample {
        let statistics = TcpStatistics::read(&self.stream, self.written_bytes);
        statistics.compare_with(std::mem::replace(&mut self.last_statistics, statistics))
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut input, result) = match self.unread_input.take() {
            Some(input) => (input, Poll::Ready(Ok(0))),
            None => {
                ready!(self.stream.poll_read_ready(context))?;
                let mut input = SPARE_BUFFER.take().unwrap_or_default();
                input.reserve(READ_BUFFER_BYTES);
                let result = pin!(self.stream.read_buf(&mut input)).poll(context);
                (input, result)
            }
        };
        let copied_bytes = input.len().min(buffer.remaining());
        buffer.put_slice(&input[..copied_bytes]);
        input.advance(copied_bytes);
        match input.is_empty() {
            true => SPARE_BUFFER.set(Some(input)),
            false => self.unread_input = Some(input),
        }
        result.map_ok(|read_bytes| self.received_bytes += read_bytes as u64)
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
        // `send` skips the file layer that `writev` passes through.
        if let [slice] = slices {
            return self.poll_write(context, slice);
        }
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
