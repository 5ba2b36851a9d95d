//! TLS 1.3 configurations, and the connections of servers.
//!
//! No configuration allows session resumption: a ticket would let a gateway link a device's connections across
//! addresses, and links between servers are long-lived.

#[cfg(feature = "server")]
mod server;
#[cfg(feature = "server")]
mod session;
#[cfg(feature = "server")]
mod socket;
#[cfg(feature = "server")]
mod stream;

use std::sync::Arc;
use std::time::Duration;

use ::aws_lc_rs::digest::{SHA256, digest};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{
    Resumption, WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, Error, RootCertStore,
    SignatureScheme,
};

#[cfg(feature = "server")]
pub(crate) use self::server::{
    build_mutual_client_config, build_mutual_server_config, build_public_server_config,
};
use crate::TrustAnchor;

#[cfg(feature = "server")]
pub use self::{session::TlsBuffers, socket::TlsSocket, stream::TlsStream};

/// The DNS name in every gateway's certificate.
pub(crate) const GATEWAY_NAME: &str = "gateway.sorrel.internal";

impl TrustAnchor {
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Self {
        let digest = digest(&SHA256, certificate);
        Self(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

/// Returns the configuration of a device. It sends a connection's server name as SNI, and requires
/// [`GATEWAY_NAME`] in the certificate whatever that name is.
pub(crate) fn build_device_config(trust_anchor: TrustAnchor) -> ClientConfig {
    let required_name = ServerName::try_from(GATEWAY_NAME).expect("it is a valid DNS name");
    let mut config =
        start_client_config(vec![trust_anchor], Some(required_name)).with_no_client_auth();
    config.resumption = Resumption::disabled();
    config
}

fn start_client_config(
    trust_anchors: Vec<TrustAnchor>,
    required_name: Option<ServerName<'static>>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = build_provider();
    let verifier = PinnedVerifier {
        trust_anchors,
        required_name,
        algorithms: provider.signature_verification_algorithms,
    };
    ClientConfig::builder_with_details(provider, Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the default provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        // On CPUs with VAES and without AVX-512, its AES-GCM is 1.8 times as fast (`journal/decisions/data-path.md`).
        #[cfg(feature = "server")]
        cipher_suites: rustls::crypto::ring::DEFAULT_CIPHER_SUITES.to_vec(),
        ..aws_lc_rs::default_provider()
    })
}

fn build_root_store<'a, 'der: 'a>(
    ca_certificates: impl IntoIterator<Item = &'a CertificateDer<'der>>,
) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in ca_certificates {
        roots.add(certificate.clone())?;
    }
    Ok(roots)
}

/// A time at which every certificate of a cluster is valid, used instead of the local clock.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        const YEAR_2030: Duration = Duration::from_secs(1_893_456_000);
        Some(UnixTime::since_unix_epoch(YEAR_2030))
    }
}

/// Standard path validation, with the presented CA certificate as root if its digest is pinned.
#[derive(Debug)]
struct PinnedVerifier {
    trust_anchors: Vec<TrustAnchor>,
    /// By default the connection's server name.
    required_name: Option<ServerName<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for PinnedVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let ca_certificate = intermediates
            .iter()
            .find(|certificate| {
                (self.trust_anchors).contains(&TrustAnchor::from_certificate(certificate))
            })
            .ok_or(CertificateError::UnknownIssuer)?;
        let roots = build_root_store([ca_certificate])?;
        let parsed = ParsedCertificate::try_from(end_entity)?;
        verify_server_cert_signed_by_trust_anchor(
            &parsed,
            &roots,
            intermediates,
            now,
            self.algorithms.all,
        )?;
        verify_server_name(&parsed, self.required_name.as_ref().unwrap_or(server_name))?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
