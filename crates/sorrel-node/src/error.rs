//! The errors that end a node process.

use std::io;
use std::path::PathBuf;

use sorrel_net::Role;
use sorrel_net::credentials::CredentialsError;
use sorrel_net::listener::BindError;
use sorrel_net::secrets::NodeCredentialsError;
use sorrel_store::StoreError;
use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::NodeId;

use sorrel_control::ControlError;
use sorrel_relay::InvalidValue;
use sorrel_relay::map::ClusterConfigError;

/// Why a node could not start, or stopped. Safe to log.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The `cluster` section describes no cluster.
    #[error("invalid [cluster] section")]
    Cluster(#[from] ClusterConfigError),

    /// A value is outside what works.
    #[error(transparent)]
    InvalidValue(#[from] InvalidValue),

    /// A size or rate is below one cell.
    #[error("{name} is below cell_bytes={CELL_BYTES}; a number without a unit counts bytes")]
    LimitTooSmall {
        /// The configuration key.
        name: &'static str,
    },

    /// A node's address cannot be dialed.
    #[error("address={address:?} of node_id={} is not HOST:PORT", node_id.0)]
    InvalidAddress {
        /// The node in `cluster.nodes` or `member`.
        node_id: NodeId,
        /// The configured value.
        address: String,
    },

    /// The storage key must not be on the disk that it encrypts, and must survive its wipe.
    #[error("credentials_directory is inside data_directory")]
    CredentialsInDataDirectory,

    /// A volume was mounted or unmounted at the path, or the directory was moved.
    #[error(
        "data_directory={0:?} is no longer the directory that the node opened; mount its volume before the node starts"
    )]
    DataDirectoryReplaced(PathBuf),

    /// The credentials directory could not be read.
    #[error(transparent)]
    Credentials(#[from] NodeCredentialsError),

    /// The TLS library rejects the credentials.
    #[error(transparent)]
    Tls(#[from] CredentialsError),

    /// The certificate belongs to another process.
    #[error("the certificate states role={role}, not node_id={}", node_id.0)]
    WrongCertificate {
        /// The role in the certificate.
        role: Role,
        /// The configured node.
        node_id: NodeId,
    },

    /// An address is in use.
    #[error(transparent)]
    Bind(#[from] BindError),

    /// The disk failed, or the data directory is not this node's.
    #[error(transparent)]
    Store(#[from] StoreError),

    /// The control plane cannot continue on this node.
    #[error(transparent)]
    Control(#[from] ControlError),

    /// Threads or signal handlers could not be set up.
    #[error("cannot set up the process")]
    Process(#[from] io::Error),
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use sorrel_net::CertificateAuthority;

    use super::*;

    #[test]
    fn error_that_prints_its_cause_has_no_source() {
        let errors: [Box<dyn Error>; 3] = [
            NodeError::Store(io::Error::other("cause").into()).into(),
            NodeError::Tls(CertificateAuthority::from_pem("").err().unwrap()).into(),
            sorrel_wire::codec::decode::<u8>(&[]).unwrap_err().into(),
        ];
        for error in errors {
            assert!(error.to_string().contains(": "), "{error}");
            assert!(error.source().is_none(), "{error}");
        }
    }
}
