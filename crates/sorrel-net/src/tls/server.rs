//! The configurations of processes that have credentials.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, Error, ServerConfig};

use super::{FixedTime, build_provider, build_root_store, start_client_config};
use crate::credentials::Credentials;

/// Returns the configuration of a server that does not authenticate clients.
pub(crate) fn build_public_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    build_server_config(credentials, WebPkiClientVerifier::no_client_auth())
}

/// Returns the configuration of a server that requires a certificate from the cluster's CA.
pub(crate) fn build_mutual_server_config(credentials: &Credentials) -> Result<ServerConfig, Error> {
    let roots = build_root_store(credentials.list_ca_certificates())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), build_provider())
        .build()
        .expect("the root store is not empty and there are no revocation lists");
    build_server_config(credentials, verifier)
}

/// Returns the configuration of a client that presents `credentials` and trusts their CA.
pub(crate) fn build_mutual_client_config(credentials: &Credentials) -> Result<ClientConfig, Error> {
    let builder = start_client_config(credentials.list_trust_anchors(), None);
    let mut config = builder.with_client_auth_cert(
        credentials.list_chain(),
        credentials.private_key.clone_key(),
    )?;
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(config)
}

fn build_server_config(
    credentials: &Credentials,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_details(build_provider(), Arc::new(FixedTime))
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
