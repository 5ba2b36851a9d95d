//! The configurations of processes that have credentials.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, Error, ServerConfig};
use sorrel_wire::primitives::has_avx512_aes;

use super::{FixedTime, build_provider, build_root_store, start_client_config};
use crate::credentials::Credentials;

/// Returns the configuration of a server that does not authenticate clients.
pub(crate) fn build_public_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    build_server_config(
        build_provider(),
        credentials,
        WebPkiClientVerifier::no_client_auth(),
    )
}

/// Returns the configuration of a server that requires a certificate from the cluster's CA.
pub(crate) fn build_mutual_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    let roots = build_root_store(credentials.list_ca_certificates())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), build_provider())
        .build()
        .expect("the root store is not empty and there are no revocation lists");
    build_server_config(build_link_provider(), credentials, verifier)
}

/// Returns the configuration of a client that presents `credentials` and trusts their CA.
pub(crate) fn build_mutual_client_config(credentials: &Credentials) -> Result<ClientConfig, Error> {
    let builder = start_client_config(
        build_link_provider(),
        credentials.list_trust_anchors(),
        None,
    );
    let mut config = builder.with_client_auth_cert(
        credentials.list_chain(),
        credentials.private_key.clone_key(),
    )?;
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(config)
}

/// A link's records have up to 16 KiB, unlike most of a device's.
fn build_link_provider() -> Arc<CryptoProvider> {
    match has_avx512_aes() {
        true => Arc::new(aws_lc_rs::default_provider()),
        false => build_provider(),
    }
}

fn build_server_config(
    provider: Arc<CryptoProvider>,
    credentials: &Credentials,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(
            credentials.list_chain(),
            credentials.private_key.clone_key(),
        )?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}
