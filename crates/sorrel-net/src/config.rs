//! TOML configuration files and atomic file writes.
//!
//! Declare sizes as `bytesize::ByteSize`, which accepts `"64MiB"` and `"64 MB"`.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A configuration file that cannot be used. It does not quote the file, which may hold secrets.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file is missing, unreadable or not UTF-8.
    #[error("cannot read {path:?}: {cause}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },

    /// The file is not TOML, or a key is missing, unknown or has an invalid value.
    #[error("{path:?}, line {line_number}{}: {cause}", format_key(key))]
    Invalid {
        /// The file.
        path: PathBuf,
        /// Counts from 1.
        line_number: usize,
        /// The dotted path of the key, unless the error is in the syntax or the root table.
        key: Option<String>,
        /// What is wrong.
        cause: String,
    },
}

/// Reads a TOML file. A byte order mark and CRLF line ends are accepted.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    })?;
    let build_error = |error: &toml::de::Error, key| {
        let offset = error.span().map_or(0, |span| span.start);
        let preceding_bytes = text.bytes().take(offset);
        ConfigError::Invalid {
            path: path.to_owned(),
            line_number: 1 + preceding_bytes.filter(|byte| *byte == b'\n').count(),
            key,
            cause: error.message().to_owned(),
        }
    };
    let document = toml::Deserializer::parse(&text).map_err(|error| build_error(&error, None))?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = (error.path().iter().len() > 0).then(|| error.path().to_string());
        build_error(error.inner(), key)
    })
}

/// Writes `value` as TOML with [`write_file_atomically`].
pub fn save_toml<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    write_file_atomically(path, toml::to_string(value).map_err(io::Error::other)?)
}

/// Creates `path` and its missing parents, accessible to the owner only (mode 0700).
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot create {path:?}: {error}")))
}

/// Replaces `path` with `contents`, durably and readable by the owner only (mode 0600).
///
/// A reader, or a restart after a crash, sees the old or the new contents in full.
pub fn write_file_atomically(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| io::Error::new(error.kind(), format!("cannot write {path:?}: {error}")))
}

fn format_key(key: &Option<String>) -> String {
    key.as_ref()
        .map_or_else(String::new, |key| format!(", key {key:?}"))
}
