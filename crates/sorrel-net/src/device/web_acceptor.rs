//! The gateway's side of a [browser's handshake](super::web).

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sorrel_wire::PROTOCOL_VERSION;
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::acceptor::{
    UpgradeRequest, clamp_ping_interval, discard_input, format_upgrade_response, reject_upgrade,
};
use super::web::{OVERLOADED_CODE, SUBPROTOCOL, UNSUPPORTED_VERSION_CODE};
use super::websocket::{Opcode, encode_close_frame, encode_frame};
use super::{AcceptError, CloseReason, ServerSocket};
use crate::http;
use crate::relay_url::AccessToken;
use crate::tls::{TlsSocket, TlsStream};

/// A browser sends the cookies of every parent domain, of up to 4 KiB each.
const MAX_HEAD_BYTES: u64 = 64 << 10;

/// Accepts the connections of browsers. The default has no TLS, for a proxy that terminates it.
#[derive(Clone, Default)]
pub struct WebAcceptor(Option<Arc<ServerConfig>>);

/// What a page is told after the upgrade.
enum Decision<'a> {
    Admit(&'a [AccessToken], Duration),
    RetryAfter(Duration),
}

impl WebAcceptor {
    /// Creates one with TLS, from PEM files with a certificate chain and its private key.
    pub fn load(certificate_file: &Path, private_key_file: &Path) -> io::Result<Self> {
        let describe =
            |path: &Path, cause: &dyn fmt::Display| io::Error::other(format!("{path:?}: {cause}"));
        let chain = CertificateDer::pem_file_iter(certificate_file).and_then(Iterator::collect);
        let chain = chain.map_err(|cause| describe(certificate_file, &cause))?;
        let key = PrivateKeyDer::from_pem_file(private_key_file);
        let key = key.map_err(|cause| describe(private_key_file, &cause))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|cause| describe(certificate_file, &cause))?;
        config.alpn_protocols = vec![b"http/1.1".into()];
        // A ticket would link a device's connections across addresses.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self(Some(Arc::new(config))))
    }

    /// Runs the handshakes, and returns the token that the device used. The caller applies a timeout.
    pub async fn accept(
        &self,
        stream: TcpStream,
        access_tokens: &[AccessToken],
        max_ping_interval: Duration,
    ) -> Result<(ServerSocket, AccessToken), AcceptError> {
        (self.run_handshake(stream, Decision::Admit(access_tokens, max_ping_interval))).await
    }

    /// Tells a page to come back after `retry_after`, which takes the handshakes. The caller applies a timeout.
    pub async fn reject(&self, stream: TcpStream, retry_after: Duration) {
        drop(
            self.run_handshake(stream, Decision::RetryAfter(retry_after))
                .await,
        );
    }

    async fn run_handshake(
        &self,
        stream: TcpStream,
        decision: Decision<'_>,
    ) -> Result<(ServerSocket, AccessToken), AcceptError> {
        stream.set_nodelay(true)?;
        let (socket, access_token) = if let Some(config) = &self.0 {
            let mut stream = TlsStream::accept(Arc::clone(config), stream).await?;
            let access_token = upgrade_stream(&mut stream, decision).await?;
            (stream.into_socket()?, access_token)
        } else {
            let mut stream = BufReader::new(stream);
            let access_token = upgrade_stream(&mut stream, decision).await?;
            let unread = stream.buffer().to_vec();
            (
                TlsSocket::from_plain(stream.into_inner().into_std()?, &unread),
                access_token,
            )
        };
        Ok((ServerSocket::new(socket, true), access_token))
    }
}

impl fmt::Debug for WebAcceptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "WebAcceptor(has_tls={})", self.0.is_some())
    }
}

async fn upgrade_stream(
    mut stream: impl AsyncBufRead + AsyncWrite + Unpin,
    decision: Decision<'_>,
) -> Result<AccessToken, AcceptError> {
    let head = match http::read_limited_head(&mut stream, MAX_HEAD_BYTES).await {
        Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
            let status = "431 Request Header Fields Too Large";
            http::write_response(&mut stream, status, "", &format!("{error}\n")).await?;
            discard_input(stream).await?;
            return Err(error.into());
        }
        result => result?,
    };
    let Some(request) = UpgradeRequest::parse(&head) else {
        return Err(reject_upgrade(stream, AcceptError::Malformed).await);
    };
    let (result, frame) = match decision {
        Decision::RetryAfter(delay) => {
            let reason = delay.as_secs_f64().ceil().to_string();
            (
                Err(AcceptError::Unauthorized),
                encode_close_frame(OVERLOADED_CODE, &reason),
            )
        }
        Decision::Admit(access_tokens, max_ping_interval) => {
            let result = request.authorize(request.subprotocol_token.clone(), access_tokens);
            let frame = match result {
                Ok(_) => encode_frame(
                    Opcode::Text,
                    clamp_ping_interval(max_ping_interval)
                        .to_string()
                        .as_bytes(),
                ),
                Err(AcceptError::UnsupportedVersion) => {
                    encode_close_frame(UNSUPPORTED_VERSION_CODE, &PROTOCOL_VERSION.to_string())
                }
                Err(_) => encode_close_frame(CloseReason::Unauthorized.get_code(), ""),
            };
            (result, frame)
        }
    };
    let header = format!("Sec-WebSocket-Protocol: {SUBPROTOCOL}");
    let response = format_upgrade_response(&request.accept_key, &header);
    stream
        .write_all(&[response.as_bytes(), &frame].concat())
        .await?;
    stream.flush().await?;
    if result.is_err() {
        // The refusal is the result, whatever becomes of the connection.
        let _ = stream.shutdown().await;
        let _ = discard_input(stream).await;
    }
    result
}
