//! The parts of HTTP/1.1 that the WebSocket upgrade and the metrics endpoint share.

use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};
#[cfg(feature = "server")]
use tokio::io::{AsyncWrite, AsyncWriteExt};

pub(crate) const MAX_HEADER_COUNT: usize = 32;
const MAX_HEAD_BYTES: u64 = 8 << 10;

/// Reads the start line and headers of a request or response, and no byte beyond them.
pub(crate) async fn read_head(stream: impl AsyncBufRead + Unpin) -> io::Result<Vec<u8>> {
    read_limited_head(stream, MAX_HEAD_BYTES).await
}

/// The same with a limit of `max_bytes`, beyond which the error is of the kind `FileTooLarge`.
pub(crate) async fn read_limited_head(
    stream: impl AsyncBufRead + Unpin,
    max_bytes: u64,
) -> io::Result<Vec<u8>> {
    let mut stream = stream.take(max_bytes);
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if stream.read_until(b'\n', &mut head).await? == 0 {
            return Err(match stream.limit() {
                0 => io::Error::new(
                    io::ErrorKind::FileTooLarge,
                    format!("HTTP head exceeds max_bytes={max_bytes}"),
                ),
                _ => io::Error::new(io::ErrorKind::UnexpectedEof, "HTTP head is truncated"),
            });
        }
    }
    Ok(head)
}

/// Returns the value of the first header called `name`.
pub(crate) fn find_header<'head>(
    headers: &[httparse::Header<'head>],
    name: &str,
) -> Option<&'head str> {
    list_headers(headers, name).next()
}

/// Returns the values of all headers called `name`.
pub(crate) fn list_headers<'head>(
    headers: &[httparse::Header<'head>],
    name: &str,
) -> impl Iterator<Item = &'head str> {
    let headers = (headers.iter()).filter(move |header| header.name.eq_ignore_ascii_case(name));
    headers.filter_map(|header| std::str::from_utf8(header.value).ok())
}

/// Writes a response and closes the stream. Each line of `headers` ends with CRLF.
#[cfg(feature = "server")]
pub(crate) async fn write_response(
    mut stream: impl AsyncWrite + Unpin,
    status: &str,
    headers: &str,
    body: &str,
) -> io::Result<()> {
    let body_bytes = body.len();
    let response = format!(
        "HTTP/1.1 {status}\r\n{headers}Content-Length: {body_bytes}\r\n\
         Connection: close\r\n\r\n{body}"
    );
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await
}
