//! TLS 1.3 configurations.
//!
//! None allows session resumption: a ticket would let a gateway link a device's connections across
//! addresses, and links between servers are long-lived.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};

use crate::credentials::{Credentials, TrustAnchor};

/// Returns the configuration of a server that does not authenticate clients.
pub(crate) fn build_public_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    build_server_config(credentials, WebPkiClientVerifier::no_client_auth())
}

/// Returns the configuration of a server that requires a certificate from the cluster's CA.
pub(crate) fn build_mutual_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    let roots = build_root_store(&credentials.ca_certificate)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), build_provider())
        .build()
        .expect("the root store is not empty and there are no revocation lists");
    build_server_config(credentials, verifier)
}

/// Returns the configuration of a client that trusts `trust_anchor` and presents `credentials`.
pub(crate) fn build_client_config(
    trust_anchor: TrustAnchor,
    credentials: Option<&Credentials>,
) -> Result<ClientConfig, Error> {
    let provider = build_provider();
    let verifier = PinnedVerifier {
        trust_anchor,
        algorithms: provider.signature_verification_algorithms,
    };
    let builder = ClientConfig::builder_with_details(provider, Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match credentials {
        Some(credentials) => builder.with_client_auth_cert(
            vec![credentials.certificate.clone()],
            credentials.private_key.clone_key(),
        )?,
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(config)
}

fn build_server_config(
    credentials: &Credentials,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<ServerConfig, Error> {
    // Clients have only the digest of the CA certificate, so the chain includes it.
    let chain = vec![
        credentials.certificate.clone(),
        credentials.ca_certificate.clone(),
    ];
    let mut config = ServerConfig::builder_with_details(build_provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, credentials.private_key.clone_key())?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn build_root_store(ca_certificate: &CertificateDer<'_>) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(ca_certificate.clone())?;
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
    trust_anchor: TrustAnchor,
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
            .find(|certificate| TrustAnchor::from_certificate(certificate) == self.trust_anchor)
            .ok_or(CertificateError::UnknownIssuer)?;
        let roots = build_root_store(ca_certificate)?;
        let parsed = ParsedCertificate::try_from(end_entity)?;
        verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], now, self.algorithms.all)?;
        verify_server_name(&parsed, server_name)?;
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
