//! A notifier with a scripted gateway.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use data_encoding::BASE64URL_NOPAD;
use serde_json::Value;
use sorrel_net::config::save_toml;
use sorrel_net::link::{LinkConnector, LinkReader, LinkSender};
use sorrel_net::metrics::fetch_page;
use sorrel_net::{CertificateAuthority, Role};
use sorrel_notifier::{Notifier, NotifierConfig, NotifierSecrets, load_notifier_config};
use sorrel_wire::codec;
use sorrel_wire::frame::Tag;
use sorrel_wire::notifier::*;
use sorrel_wire::signature::SigningKey;
use tempfile::TempDir;

use crate::push_server::PushServer;

pub const ACCEPTED: NotifierOutcome = NotifierOutcome::Accepted;
pub const GONE_ENDPOINT: NotifierOutcome =
    NotifierOutcome::Rejected(PushRejection::InvalidEndpoint);
pub const INVALID_TICKET: NotifierOutcome = NotifierOutcome::Rejected(PushRejection::InvalidTicket);

/// The files of a notifier that allows one push server.
pub struct Deployment {
    pub config: NotifierConfig,
    pub authority: CertificateAuthority,
    pub directory: TempDir,
}

pub struct Harness {
    pub notifier: Notifier,
    reader: LinkReader,
    sender: LinkSender,
}

pub fn create_signing_key() -> SigningKey {
    SigningKey::from_seed(&[1; 32])
}

impl Deployment {
    /// Pushes are not coalesced unless a test says so.
    pub fn create(server: &PushServer) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = CertificateAuthority::generate().unwrap();
        write_files(directory.path(), &authority);
        let mut config = load_notifier_config(&directory.path().join("config.toml")).unwrap();
        let ca_file = directory.path().join("push-ca.pem");
        std::fs::write(&ca_file, &server.certificate_pem).unwrap();
        config.ca_file = Some(ca_file);
        config.web_push.allowed_origins = vec![server.origin.parse().unwrap()];
        config.limits.quiet_period = Duration::ZERO;
        Self {
            config,
            authority,
            directory,
        }
    }

    pub async fn start(&self) -> Harness {
        self.start_with_peer(Role::Gateway).await
    }

    pub async fn start_with_peer(&self, role: Role) -> Harness {
        let notifier = Notifier::start(&self.config).unwrap();
        let connector =
            LinkConnector::new(&self.authority.issue_credentials(role).unwrap()).unwrap();
        let link = connector.connect_notifier(notifier.get_listen_address());
        let (reader, sender) = link.await.unwrap().split(usize::MAX);
        Harness {
            notifier,
            reader,
            sender,
        }
    }
}

/// Writes the files that `sorrel cluster` writes.
pub fn write_files(directory: &Path, authority: &CertificateAuthority) {
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    let config = NotifierConfig::new(any_port, any_port);
    let credentials = authority.issue_credentials(Role::Notifier).unwrap();
    std::fs::write(
        directory.join(&config.credentials_file),
        credentials.to_pem(),
    )
    .unwrap();
    let secrets = NotifierSecrets::generate(&sorrel_wire::relay_key::RelaySigner {
        key: create_signing_key(),
        previous_key: None,
    });
    save_toml(&directory.join(&config.secrets_file), &secrets).unwrap();
    save_toml(&directory.join("config.toml"), &config).unwrap();
}

impl Harness {
    /// Returns `None` if the notifier closes the link.
    pub async fn send_request(&mut self, request: NotifierRequest) -> Option<NotifierResponse> {
        self.sender.try_send_frame(&(Tag(7), request)).ok()?;
        let message = run_with_timeout(self.reader.read_message()).await.ok()?;
        let (tag, response): (Tag, _) = codec::decode(&message).unwrap();
        assert_eq!(tag, Tag(7));
        Some(response)
    }

    /// Returns `None` if the notifier is unavailable.
    pub async fn try_call(&mut self, operation: NotifierOperation) -> Option<NotifierOutcome> {
        let Some(NotifierResponse::Key(key)) = self.send_request(NotifierRequest::GetKey).await
        else {
            panic!("expected the notifier's key");
        };
        let key = key
            .verify(&create_signing_key().get_verifying_key())
            .unwrap();
        let (channel, request) =
            NotifierChannel::seal_request(&key, &operation, &mut rand::rng()).unwrap();
        match self.send_request(request).await.unwrap() {
            NotifierResponse::Sealed(sealed) => Some(channel.open_response(sealed).unwrap()),
            NotifierResponse::Unavailable => None,
            response => panic!("expected a sealed response, got {response:?}"),
        }
    }

    pub async fn try_register(
        &mut self,
        endpoint: PushEndpoint,
        ticket_id: TicketId,
    ) -> Result<Bytes, PushRejection> {
        let operation = NotifierOperation::Register {
            endpoint,
            ticket_id,
        };
        match self.try_call(operation).await.unwrap() {
            NotifierOutcome::Registered { ciphertext, .. } => Ok(ciphertext),
            NotifierOutcome::Rejected(reason) => Err(reason),
            NotifierOutcome::Accepted => panic!("expected a ticket"),
        }
    }

    pub async fn register(&mut self, endpoint: PushEndpoint) -> Bytes {
        self.try_register(endpoint, TicketId(rand::random()))
            .await
            .unwrap()
    }

    pub async fn assert_rejects(&mut self, endpoint: PushEndpoint, expected: PushRejection) {
        assert_eq!(
            self.try_register(endpoint, TicketId([0; 16])).await,
            Err(expected)
        );
    }

    pub async fn wake(&mut self, ticket: &Bytes) -> NotifierOutcome {
        self.try_call(NotifierOperation::Wake(ticket.clone()))
            .await
            .unwrap()
    }

    /// Waits until `push_count` pushes to `service` have had `result`.
    pub async fn wait_for_pushes(&self, service: &str, result: &str, push_count: u32) {
        let url = format!("http://{}/metrics", self.notifier.get_metrics_address());
        let name =
            format!("sorrel_notifier_pushes_total{{service=\"{service}\",result=\"{result}\"}}");
        run_with_timeout(async {
            while fetch_page(&url).await.unwrap().get_sample(&name) != Some(push_count.into()) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
        .await;
    }
}

pub fn build_web_endpoint(origin: &str, path: &str) -> PushEndpoint {
    let url = format!("{origin}/{path}");
    PushEndpoint::WebPush { url, keys: None }
}

/// Verifies a JSON Web Token without the library that has signed it. Returns its header and claims.
pub fn verify_token(
    token: &str,
    algorithm: &'static dyn aws_lc_rs::signature::VerificationAlgorithm,
    public_key: &[u8],
) -> [Value; 2] {
    let decode_part = |part: &str| BASE64URL_NOPAD.decode(part.as_bytes()).unwrap();
    let (signed, signature) = token.rsplit_once('.').unwrap();
    let key = aws_lc_rs::signature::UnparsedPublicKey::new(algorithm, public_key);
    key.verify(signed.as_bytes(), &decode_part(signature))
        .unwrap();
    let parts: [&str; 2] = signed.split_once('.').unwrap().into();
    parts.map(|part| serde_json::from_slice(&decode_part(part)).unwrap())
}

/// Returns the seconds from now to the Unix time `time`.
pub fn measure_offset_s(time: &Value) -> i64 {
    time.as_i64().unwrap() - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(Duration::from_secs(60), future).await;
    result.expect("timed out")
}
