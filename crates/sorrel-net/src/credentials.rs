//! The cluster's certificate authority (CA) and the certificates that it issues.
//!
//! A certificate states its holder's [`Role`] as its only DNS name, so a gateway cannot pose as a
//! replica, nor one node as another. Trust comes from the CA alone: validity dates are not
//! compared with the local clock, which may be wrong by years on a device.

use std::fmt;
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{SHA256, digest};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use sorrel_wire::frame::NodeId;

pub use crate::TrustAnchor;

const NAME_SUFFIX: &str = ".sorrel.internal";

/// What the holder of a certificate may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// Coordinates requests and stores replicas.
    Node(NodeId),
    /// Accepts device connections and forwards sealed requests.
    Gateway,
    /// Inspects and changes the cluster.
    Operator,
    /// Sends wake-ups. No node serves it.
    Notifier,
}

/// Issues the certificates of one cluster. Only an operator has it.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
    predecessor: Option<Predecessor>,
}

/// One process's private key, its certificate and the CA certificate.
pub struct Credentials {
    role: Role,
    pub(crate) private_key: PrivateKeyDer<'static>,
    certificate: CertificateDer<'static>,
    ca_certificate: CertificateDer<'static>,
    predecessor: Option<Predecessor>,
}

/// The CA that a rotation is replacing.
#[derive(Clone)]
struct Predecessor {
    /// The new CA's key with the old CA's signature. Through it, a peer that trusts only the old CA
    /// accepts the new one's certificates.
    cross_certificate: CertificateDer<'static>,
    ca_certificate: CertificateDer<'static>,
}

/// Why credentials could not be generated or loaded. It contains no key material.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// Key generation or signing failed, or the CA key is invalid.
    #[error("invalid key: {0}")]
    Key(rcgen::Error),

    /// The text is not PEM, or has no private key.
    #[error("invalid PEM: {0}")]
    Pem(pem::Error),

    /// The PEM text has the wrong number of certificates.
    #[error("certificate_count={certificate_count} differs from expected_count={expected_count}")]
    CertificateCount {
        /// Certificates found.
        certificate_count: usize,
        /// Certificates required.
        expected_count: usize,
    },

    /// The certificate names no [`Role`].
    #[error("the certificate states no role")]
    MissingRole,

    /// The TLS library rejects the key or a certificate.
    #[error("unusable credentials: {0}")]
    Tls(rustls::Error),

    /// The file could not be read.
    #[error(transparent)]
    Io(#[from] std::io::Error),

    /// One of the other errors, for a file.
    #[error("credentials file {path:?}: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The error.
        cause: Box<CredentialsError>,
    },
}

// `#[from]` would make the cause a source as well, and a report would print it twice.
impl From<rcgen::Error> for CredentialsError {
    fn from(cause: rcgen::Error) -> Self {
        Self::Key(cause)
    }
}

impl From<pem::Error> for CredentialsError {
    fn from(cause: pem::Error) -> Self {
        Self::Pem(cause)
    }
}

impl From<rustls::Error> for CredentialsError {
    fn from(cause: rustls::Error) -> Self {
        Self::Tls(cause)
    }
}

impl CertificateAuthority {
    /// Generates a CA with a random Ed25519 key.
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let parameters = build_ca_parameters();
        Ok(Self {
            certificate: parameters.self_signed(&key)?.into(),
            issuer: Issuer::new(parameters, key),
            predecessor: None,
        })
    }

    /// Generates a CA whose credentials and those of this one accept each other.
    pub fn generate_successor(&self) -> Result<Self, CredentialsError> {
        let mut successor = Self::generate()?;
        let certificate = build_ca_parameters().signed_by(successor.issuer.key(), &self.issuer)?;
        successor.predecessor = Some(Predecessor {
            cross_certificate: certificate.into(),
            ca_certificate: self.certificate.clone(),
        });
        Ok(successor)
    }

    /// Returns the [`Credentials::list_trust_anchors`] of the credentials that it issues.
    pub fn list_trust_anchors(&self) -> Vec<TrustAnchor> {
        let previous = (self.predecessor.iter()).map(|previous| &previous.ca_certificate);
        let certificates = [&self.certificate].into_iter().chain(previous);
        certificates.map(TrustAnchor::from_certificate).collect()
    }

    /// Returns whether its credentials also trust the CA that it succeeds.
    pub fn has_predecessor(&self) -> bool {
        self.predecessor.is_some()
    }

    /// Returns the CA with credentials that trust no other.
    #[must_use]
    pub fn remove_predecessor(self) -> Self {
        Self {
            predecessor: None,
            ..self
        }
    }

    /// Parses the output of [`Self::to_pem`].
    pub fn from_pem(text: &str) -> Result<Self, CredentialsError> {
        let private_key = PrivateKeyDer::from_pem_slice(text.as_bytes())?;
        let ([certificate], predecessor) = parse_certificates(text)?;
        Ok(Self {
            issuer: Issuer::new(build_ca_parameters(), KeyPair::try_from(&private_key)?),
            certificate,
            predecessor,
        })
    }

    /// Returns the private key, the certificate, and those of a predecessor.
    pub fn to_pem(&self) -> String {
        let certificates = list_ca_chain(&self.certificate, &self.predecessor);
        self.issuer.key().serialize_pem() + &encode_certificates(certificates)
    }

    /// Generates a key and a certificate for `role`.
    pub fn issue_credentials(&self, role: Role) -> Result<Credentials, CredentialsError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let mut parameters = CertificateParams::new([format!("{role}{NAME_SUFFIX}")])?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, role.to_string());
        Ok(Credentials {
            role,
            certificate: parameters.signed_by(&key, &self.issuer)?.into(),
            private_key: key.into(),
            ca_certificate: self.certificate.clone(),
            predecessor: self.predecessor.clone(),
        })
    }
}

impl Credentials {
    /// Reads a file that holds the output of [`Self::to_pem`].
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        std::fs::read_to_string(path)
            .map_err(CredentialsError::from)
            .and_then(|text| Self::from_pem(&text))
            .map_err(|cause| CredentialsError::File {
                path: path.to_owned(),
                cause: Box::new(cause),
            })
    }

    /// Parses the output of [`Self::to_pem`].
    pub fn from_pem(text: &str) -> Result<Self, CredentialsError> {
        let text = text.trim_start_matches('\u{feff}');
        let ([certificate, ca_certificate], predecessor) = parse_certificates(text)?;
        Ok(Self {
            role: Role::from_certificate(&certificate).ok_or(CredentialsError::MissingRole)?,
            private_key: PrivateKeyDer::from_pem_slice(text.as_bytes())?,
            certificate,
            ca_certificate,
            predecessor,
        })
    }

    /// Returns the private key, the certificate, the CA certificate and those of a predecessor, in that order.
    pub fn to_pem(&self) -> String {
        encode_pem("PRIVATE KEY", self.private_key.secret_der())
            + &encode_certificates(self.list_chain().iter())
    }

    /// Returns the credentials without trust in the CA that theirs has replaced.
    #[must_use]
    pub fn remove_predecessor(self) -> Self {
        Self {
            predecessor: None,
            ..self
        }
    }

    /// Returns the CAs that the holder trusts, newest first.
    pub fn list_trust_anchors(&self) -> Vec<TrustAnchor> {
        (self
            .list_ca_certificates()
            .map(TrustAnchor::from_certificate))
        .collect()
    }

    pub(crate) fn list_ca_certificates(&self) -> impl Iterator<Item = &CertificateDer<'static>> {
        let previous = self
            .predecessor
            .iter()
            .map(|previous| &previous.ca_certificate);
        [&self.ca_certificate].into_iter().chain(previous)
    }

    /// Peers have only the digest of a CA certificate, so the chain includes it.
    pub(crate) fn list_chain(&self) -> Vec<CertificateDer<'static>> {
        let ca_chain = list_ca_chain(&self.ca_certificate, &self.predecessor);
        [&self.certificate]
            .into_iter()
            .chain(ca_chain)
            .cloned()
            .collect()
    }

    /// Returns the role that the certificate states.
    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns the name under which the certificate can be revoked.
    pub fn compute_certificate_digest(&self) -> String {
        compute_digest(&self.certificate)
    }

    /// Returns the value that devices pin.
    pub fn get_trust_anchor(&self) -> TrustAnchor {
        TrustAnchor::from_certificate(&self.ca_certificate)
    }
}

impl Role {
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let name = certificate.valid_dns_names().next()?;
        match name.strip_suffix(NAME_SUFFIX)? {
            "gateway" => Some(Self::Gateway),
            "operator" => Some(Self::Operator),
            "notifier" => Some(Self::Notifier),
            name => Some(Self::Node(NodeId(
                name.strip_prefix("node-")?.parse().ok()?,
            ))),
        }
    }

    pub(crate) fn to_server_name(self) -> ServerName<'static> {
        ServerName::try_from(format!("{self}{NAME_SUFFIX}")).expect("roles are valid DNS labels")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(NodeId(node_id)) => write!(formatter, "node-{node_id}"),
            Self::Gateway => formatter.write_str("gateway"),
            Self::Operator => formatter.write_str("operator"),
            Self::Notifier => formatter.write_str("notifier"),
        }
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.role)
    }
}

/// Returns the SHA-256 fingerprint, in hexadecimal.
pub(crate) fn compute_digest(certificate: &CertificateDer<'_>) -> String {
    data_encoding::HEXLOWER.encode(digest(&SHA256, certificate).as_ref())
}

/// Returns the [`Credentials::list_trust_anchors`] of the holder whose [`Credentials::list_chain`] is `chain`.
pub(crate) fn list_chain_anchors(chain: &[CertificateDer<'_>]) -> Vec<TrustAnchor> {
    let ca_certificates = chain.iter().skip(1).step_by(2);
    ca_certificates.map(TrustAnchor::from_certificate).collect()
}

fn build_ca_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Sorrel cluster CA");
    parameters
}

fn parse_certificates<const COUNT: usize>(
    text: &str,
) -> Result<([CertificateDer<'static>; COUNT], Option<Predecessor>), CredentialsError> {
    let mut certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    let certificate_count = certificates.len();
    let error = || CredentialsError::CertificateCount {
        certificate_count,
        expected_count: COUNT,
    };
    let predecessor = match &certificates.split_off(COUNT.min(certificate_count))[..] {
        [] => None,
        [cross_certificate, ca_certificate] => Some(Predecessor {
            cross_certificate: cross_certificate.clone(),
            ca_certificate: ca_certificate.clone(),
        }),
        _ => return Err(error()),
    };
    Ok((certificates.try_into().map_err(|_| error())?, predecessor))
}

fn list_ca_chain<'a>(
    ca_certificate: &'a CertificateDer<'static>,
    predecessor: &'a Option<Predecessor>,
) -> impl Iterator<Item = &'a CertificateDer<'static>> {
    let previous = (predecessor.iter())
        .flat_map(|previous| [&previous.cross_certificate, &previous.ca_certificate]);
    [ca_certificate].into_iter().chain(previous)
}

fn encode_certificates<'a>(
    certificates: impl Iterator<Item = &'a CertificateDer<'static>>,
) -> String {
    (certificates.map(|certificate| encode_pem("CERTIFICATE", certificate))).collect()
}

fn encode_pem(label: &str, der: &[u8]) -> String {
    ::pem::encode(&::pem::Pem::new(label, der))
}
