//! The errors of a gateway process.

use std::io;
use std::path::PathBuf;

use sorrel_net::Role;
use sorrel_net::config::ConfigError;
use sorrel_net::credentials::CredentialsError;
use sorrel_net::listener::BindError;

/// Why a gateway could not start, reload or continue.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The configuration file is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),

    /// A configured value is unusable.
    #[error("configuration key {key:?} {cause}")]
    InvalidValue {
        /// The dotted path of the key.
        key: &'static str,
        /// What is wrong.
        cause: &'static str,
    },

    /// A configured value is one with which devices cannot stay connected or send.
    #[error("{key}={value} is outside {range}")]
    OutOfRange {
        /// The dotted path of the key.
        key: &'static str,
        /// The configured value.
        value: String,
        /// The values that work.
        range: String,
    },

    /// One of the two errors above, for a file.
    #[error("{path:?}: {cause}")]
    File {
        /// The configuration file.
        path: PathBuf,
        /// The error.
        cause: Box<GatewayError>,
    },

    /// The credentials file is unusable.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),

    /// The credentials belong to another kind of process.
    #[error("credentials_file states role={0}, expected role=gateway")]
    WrongRole(Role),

    /// An address is in use or not local.
    #[error(transparent)]
    Bind(#[from] BindError),

    /// A thread, runtime or signal handler could not be created.
    #[error(transparent)]
    Io(#[from] io::Error),

    /// A worker thread panicked.
    #[error("a worker thread stopped unexpectedly")]
    WorkerStopped,
}
