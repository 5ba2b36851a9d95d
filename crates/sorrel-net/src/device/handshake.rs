//! The device's side of the handshake on one TCP connection.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use data_encoding::BASE64;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::dialer::Dialed;
use super::metered_stream::MeteredStream;
use super::{
    ConnectError, MessageSocket, PING_INTERVAL_HEADER, VERSION_HEADER, compute_accept_key,
    get_upgrade_path,
};
use crate::http;
use crate::relay_url::AccessToken;
use crate::tls::GATEWAY_NAME;

pub(super) struct Handshake<'connector> {
    pub tls_connector: &'connector TlsConnector,
    pub access_token: &'connector AccessToken,
    pub step_timeout: Duration,
    pub report_step: &'connector (dyn Fn() + Sync),
}

impl Handshake<'_> {
    pub async fn run(&self, dialed: Dialed) -> Result<MessageSocket, ConnectError> {
        let (mut stream, route) = (dialed.stream, dialed.candidate.route);
        (self.report_step)();
        self.run_step(route.open_tunnel(&mut stream)).await?;
        let stream = MeteredStream::new(stream);
        let tls_handshake = self.run_tls_handshake(stream, &route.gateway.host);
        let mut stream = self.run_step(tls_handshake).await?;
        let upgrade = self.upgrade_to_websocket(&mut stream);
        let max_ping_interval_s = self.run_step(upgrade).await?;
        Ok(MessageSocket::new(stream.into(), max_ping_interval_s))
    }

    async fn run_step<T, E: Into<ConnectError>>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, ConnectError> {
        let result = timeout(self.step_timeout, step).await;
        let result = result.map_err(|_| ConnectError::Timeout(self.step_timeout))?;
        result.map_err(Into::into).inspect(|_| (self.report_step)())
    }

    /// `host` is sent as SNI if it is a name, so that a load balancer can route by it.
    async fn run_tls_handshake(
        &self,
        stream: MeteredStream,
        host: &str,
    ) -> Result<TlsStream<MeteredStream>, ConnectError> {
        let server_name =
            ServerName::try_from(host.to_owned()).unwrap_or_else(|_| Ipv4Addr::UNSPECIFIED.into());
        // The ClientHello is sent here, to inspect the answer before the TLS library consumes it.
        let mut client_hello = Vec::new();
        let mut handshake = self
            .tls_connector
            .connect_with(server_name, stream, |session| {
                session
                    .write_tls(&mut client_hello)
                    .expect("writing to a Vec succeeds");
            });
        if let Some(stream) = handshake.get_mut() {
            stream.write_all(&client_hello).await?;
            let mut first_byte = [0];
            stream.stream.peek(&mut first_byte).await?;
            if first_byte == *b"H" {
                let head = http::read_head(BufReader::new(stream)).await?;
                return Err(parse_rejection(&head));
            }
        }
        Ok(handshake.await?)
    }

    async fn upgrade_to_websocket(
        &self,
        stream: &mut TlsStream<MeteredStream>,
    ) -> Result<u16, ConnectError> {
        let key = BASE64.encode(&rand::random::<[u8; 16]>());
        let request = format_upgrade_request(&key, self.access_token);
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        check_upgrade_response(&http::read_head(stream).await?, &key)
    }
}

pub(crate) fn format_upgrade_request(key: &str, access_token: &AccessToken) -> String {
    format!(
        "GET {} HTTP/1.1\r\nHost: {GATEWAY_NAME}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\
         Authorization: Bearer {access_token}\r\n\r\n",
        get_upgrade_path(),
    )
}

/// Returns the longest ping interval in seconds, or zero if the gateway has announced none.
pub(crate) fn check_upgrade_response(head: &[u8], key: &str) -> Result<u16, ConnectError> {
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(head).map_err(io::Error::other)?;
    let accept_key = http::find_header(response.headers, "Sec-WebSocket-Accept");
    match response.code.unwrap_or_default() {
        101 if accept_key == Some(&compute_accept_key(key)) => {
            let interval = http::find_header(response.headers, PING_INTERVAL_HEADER);
            Ok(interval.and_then(|text| text.parse().ok()).unwrap_or(0))
        }
        401 => Err(ConnectError::Unauthorized),
        404 => {
            let version = http::find_header(response.headers, VERSION_HEADER);
            // Version 1 sends no such header.
            let gateway_version = version.and_then(|text| text.parse().ok()).unwrap_or(1);
            Err(ConnectError::UnsupportedVersion { gateway_version })
        }
        code => Err(io::Error::other(format!("invalid upgrade response, status={code}")).into()),
    }
}

/// Interprets a plaintext answer to the ClientHello. It is unauthenticated, so no permanent error
/// may come from it.
pub fn parse_rejection(head: &[u8]) -> ConnectError {
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let retry_after_s = response
        .parse(head)
        .ok()
        .filter(|_| response.code == Some(503))
        .and_then(|_| {
            http::find_header(response.headers, "Retry-After")?
                .parse()
                .ok()
        });
    retry_after_s.map_or(ConnectError::Untrusted, ConnectError::from_retry_after)
}
