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
    certificate_pem: String,
}

/// One process's private key, its certificate and the CA certificate.
pub struct Credentials {
    role: Role,
    pub(crate) private_key: PrivateKeyDer<'static>,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) ca_certificate: CertificateDer<'static>,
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
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self {
            issuer: Issuer::new(parameters, key),
            certificate_pem,
        })
    }

    /// Parses the output of [`Self::to_pem`].
    pub fn from_pem(text: &str) -> Result<Self, CredentialsError> {
        let private_key = PrivateKeyDer::from_pem_slice(text.as_bytes())?;
        let [certificate] = parse_certificates(text)?;
        Ok(Self {
            issuer: Issuer::new(build_ca_parameters(), KeyPair::try_from(&private_key)?),
            certificate_pem: encode_pem("CERTIFICATE", &certificate),
        })
    }

    /// Returns the private key and the certificate.
    pub fn to_pem(&self) -> String {
        self.issuer.key().serialize_pem() + &self.certificate_pem
    }

    /// Generates a key and a certificate for `role`.
    pub fn issue_credentials(&self, role: Role) -> Result<Credentials, CredentialsError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let mut parameters = CertificateParams::new([format!("{role}{NAME_SUFFIX}")])?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, role.to_string());
        let certificate_pem = parameters.signed_by(&key, &self.issuer)?.pem();
        Credentials::from_pem(&(key.serialize_pem() + &certificate_pem + &self.certificate_pem))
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
        let [certificate, ca_certificate] = parse_certificates(text)?;
        Ok(Self {
            role: Role::from_certificate(&certificate).ok_or(CredentialsError::MissingRole)?,
            private_key: PrivateKeyDer::from_pem_slice(text.as_bytes())?,
            certificate,
            ca_certificate,
        })
    }

    /// Returns the private key, the certificate and the CA certificate, in that order.
    pub fn to_pem(&self) -> String {
        encode_pem("PRIVATE KEY", self.private_key.secret_der())
            + &encode_pem("CERTIFICATE", &self.certificate)
            + &encode_pem("CERTIFICATE", &self.ca_certificate)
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
) -> Result<[CertificateDer<'static>; COUNT], CredentialsError> {
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    let certificate_count = certificates.len();
    certificates
        .try_into()
        .map_err(|_| CredentialsError::CertificateCount {
            certificate_count,
            expected_count: COUNT,
        })
}

fn encode_pem(label: &str, der: &[u8]) -> String {
    ::pem::encode(&::pem::Pem::new(label, der))
}
