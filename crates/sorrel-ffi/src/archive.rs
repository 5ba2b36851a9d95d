//! The keys and segments of an archive.

use bytes::Bytes;
use sorrel_client::{Archive, ArchiveKey, ClientError, DeviceError};

use crate::error::SorrelError;

/// One file of an archive.
#[derive(uniffi::Record)]
pub struct ArchiveSegment {
    /// A file name that no other segment has.
    pub name: String,
    /// The ciphertext.
    pub data: Bytes,
    /// Store it once `data` is stored, and pass it to the next export.
    pub cursor: Bytes,
    /// It is the last segment, and the device is synced and lacks no blob. After an export without a cursor, its
    /// older segments are then needless.
    pub is_complete: bool,
}

/// Where `create_from_archive` reads.
#[derive(uniffi::Record)]
pub struct ArchiveSource {
    /// Has the segments, under their names.
    pub directory: String,
    /// The text that the user has written down.
    pub recovery_key: String,
    /// Restore although a segment is missing or unreadable. Its blobs are then reported as lost.
    #[uniffi(default = false)]
    pub allows_missing: bool,
}

/// Returns a new recovery key. The user writes it down, and the app stores only its archive key.
#[uniffi::export]
pub fn generate_recovery_key() -> String {
    sorrel_client::generate_recovery_key().to_string()
}

/// Returns the key with which devices export. It cannot read the archive.
#[uniffi::export]
pub fn derive_archive_key(recovery_key: String) -> Result<String, SorrelError> {
    Ok(parse_key::<ArchiveKey>(&recovery_key)?.to_string())
}

pub(crate) fn parse_key<T: std::str::FromStr<Err: Into<DeviceError>>>(
    text: &str,
) -> Result<T, SorrelError> {
    (text.parse::<T>()).map_err(|error| ClientError::from(error.into()).into())
}

impl ArchiveSource {
    pub(crate) fn list_segments(self) -> Result<Archive, SorrelError> {
        let archive = Archive::from_directory(self.directory, parse_key(&self.recovery_key)?)
            .map_err(|cause| SorrelError::from_invalid_argument("source.directory", cause))?;
        Ok(Archive {
            allows_missing: self.allows_missing,
            ..archive
        })
    }
}

impl From<sorrel_client::Segment> for ArchiveSegment {
    fn from(segment: sorrel_client::Segment) -> Self {
        Self {
            name: segment.name,
            data: segment.data,
            cursor: segment.cursor.0.into(),
            is_complete: segment.is_complete,
        }
    }
}
