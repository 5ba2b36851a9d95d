//! The manifest: the one file that says which runs and which log make up the store.
//!
//! It is replaced atomically, so after a crash the store is at one checkpoint or at the next.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{NONCE_BYTES, Nonce, TAG_BYTES};

use super::StorageKey;
use super::cipher::{open_envelope, seal_envelope};
use super::layer::LayerHeader;
use super::log::LogEpoch;
use super::marker::Generations;
use super::records::RecordTotals;
use super::run::format::RunDescriptor;
use super::version_1;
use crate::fs::{Access, FileSystem, sync_or_fail};
use crate::{LogPosition, ShardId, StoreConfig, StoreError};

pub(super) const FILE_NAME: &str = "manifest";
const TEMPORARY_FILE_NAME: &str = "manifest.tmp";
const MAGIC: &[u8; 12] = b"sorrel-store";
/// Version of the manifest, the log and new runs.
pub(super) const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    /// It was converted from an earlier version, which is still on disk.
    #[serde(skip)]
    pub is_outdated: bool,
    pub config: StoreConfig,
    pub checkpoint: Checkpoint,
    /// The lowest mailbox ID that the scrub's pass has not verified.
    pub scrub_cursor: u128,
    /// The shards that are not in their initial state.
    pub shards: Vec<ShardRecord>,
}

/// The state outside the shards at one log position.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub position: LogPosition,
    pub metadata: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The epoch that starts at `position`, and the one after it. The secrets of earlier epochs
    /// exist nowhere, so their records are unreadable even with the storage key.
    pub epochs: [LogEpoch; 2],
}

#[derive(Serialize, Deserialize)]
pub(super) struct ShardRecord {
    pub shard: ShardId,
    pub generations: Generations,
    pub record_totals: RecordTotals,
    /// Oldest first.
    pub layers: Vec<(LayerHeader, Vec<RunDescriptor>)>,
}

impl ShardRecord {
    pub fn iterate_runs(&self) -> impl Iterator<Item = &RunDescriptor> {
        self.layers.iter().flat_map(|(_, runs)| runs)
    }
}

impl Manifest {
    pub fn iterate_runs(&self) -> impl Iterator<Item = &RunDescriptor> {
        self.shards.iter().flat_map(ShardRecord::iterate_runs)
    }

    /// Reads the manifest, if the directory has one.
    pub fn read_file(
        file_system: &dyn FileSystem,
        storage_key: &StorageKey,
    ) -> Result<Option<Self>, StoreError> {
        let file = match file_system.open_file(FILE_NAME, Access::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let create_corruption_error = || StoreError::Corrupt {
            detail: "manifest failed its checksum".into(),
        };
        // The unkeyed checksum comes first, so that damage is never taken for another version or key.
        let (contents, _) = bytes
            .split_last_chunk_mut::<{ blake3::OUT_LEN }>()
            .filter(|(contents, checksum)| blake3::hash(contents) == **checksum)
            .ok_or_else(create_corruption_error)?;
        let is_version_1 = contents.get(MAGIC.len()) == Some(&1);
        let header = encode_header(storage_key, if is_version_1 { 1 } else { FORMAT_VERSION });
        if !contents.starts_with(&header) {
            let detail = match contents.starts_with(&header[..MAGIC.len() + size_of::<u32>()]) {
                true => "storage_key differs from the one that wrote the directory".into(),
                false => {
                    format!("format version is not from 1 to supported_version={FORMAT_VERSION}")
                }
            };
            return Err(StoreError::Incompatible { detail });
        }
        let key = storage_key.derive_key("store manifest", &[]);
        open_envelope(&key, &header, &mut contents[header.len()..])
            .and_then(|plaintext| match is_version_1 {
                true => version_1::decode_manifest(plaintext),
                false => postcard::from_bytes(plaintext).ok(),
            })
            .map(Some)
            .ok_or_else(create_corruption_error)
    }

    /// Replaces the manifest durably. The contents of the files that it names must be synced.
    pub fn write_file(
        &self,
        file_system: &dyn FileSystem,
        storage_key: &StorageKey,
        nonce: Nonce,
    ) -> io::Result<()> {
        let header = encode_header(storage_key, FORMAT_VERSION);
        let prefix = [&header[..], &[0; NONCE_BYTES]].concat();
        let mut bytes = postcard::to_extend(self, prefix).expect("the manifest serializes");
        bytes.extend([0; TAG_BYTES]);
        let key = storage_key.derive_key("store manifest", &[]);
        seal_envelope(&key, nonce, &header, &mut bytes[header.len()..]);
        bytes.extend(*blake3::hash(&bytes).as_bytes());

        let file = file_system.create_file(TEMPORARY_FILE_NAME)?;
        file.write_all_at(&bytes, 0)?;
        sync_or_fail(file.sync_data())?;
        // The directory entries of new runs must be durable before a manifest names them.
        sync_or_fail(file_system.sync_directory())?;
        file_system.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
        sync_or_fail(file_system.sync_directory())
    }
}

fn encode_header(storage_key: &StorageKey, version: u32) -> Vec<u8> {
    [
        &MAGIC[..],
        &version.to_le_bytes(),
        &storage_key.derive_fingerprint(),
    ]
    .concat()
}
