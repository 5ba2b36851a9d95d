//! The manifest: the one file that says which runs and which log make up the store.
//!
//! It is replaced atomically, so after a crash the store is at one checkpoint or at the next.
//!
//! No run can be decrypted without it, so a second file has the same bytes. Nothing that a manifest
//! needs is removed until both files are replaced, so either of them describes a complete store.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{NONCE_BYTES, Nonce, TAG_BYTES};

use super::StorageKey;
use super::cipher::{open_envelope, seal_envelope};
use super::layer::LayerHeader;
use super::log::LogEpoch;
use super::marker::Generations;
use super::policy::upgrade_level;
use super::records::RecordTotals;
use super::run::format::RunDescriptor;
use super::version_1;
use crate::fs::{Access, BLOCK_BYTES, FileSystem, is_disk_full, is_unreadable, sync_or_fail};
use crate::{LogPosition, ShardId, StoreConfig, StoreError};

const FILE_NAME: &str = "manifest";
const COPY_FILE_NAME: &str = "manifest.copy";
const MAGIC: &[u8; 12] = b"sorrel-store";
/// Version of the manifest, the log and new runs. Version 3 changed only the log and the merge levels.
pub(super) const FORMAT_VERSION: u32 = 3;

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
    /// The epoch that continues at `position`, and the one after it. The secrets of earlier epochs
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
    /// Removes the manifest and its copy, which must both exist.
    pub fn remove_files(file_system: &dyn FileSystem) -> io::Result<()> {
        file_system.remove_file(COPY_FILE_NAME)?;
        file_system.remove_file(FILE_NAME)?;
        file_system.sync_directory()
    }

    pub fn iterate_runs(&self) -> impl Iterator<Item = &RunDescriptor> {
        self.shards.iter().flat_map(ShardRecord::iterate_runs)
    }

    /// Returns about the space that [`Self::write_files`] needs, with a block per file for its metadata.
    pub fn count_disk_bytes(sealed_bytes: &[u8]) -> u64 {
        2 * (sealed_bytes.len().next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES) as u64
    }

    /// Returns whether the disk can read the file.
    pub fn is_readable(file_system: &dyn FileSystem) -> bool {
        read_bytes(file_system, FILE_NAME).is_ok()
    }

    /// Reads the manifest, or its copy if it is not intact. Returns `None` if neither exists.
    pub fn read_file(
        file_system: &dyn FileSystem,
        storage_key: &StorageKey,
    ) -> Result<Option<Self>, StoreError> {
        let create_corruption_error = || StoreError::Corrupt {
            detail: "manifest failed its checksum, and has no intact copy".into(),
        };
        let [mut bytes, copy] = read_both_files(file_system)?;
        if !bytes.as_deref().is_some_and(has_valid_checksum) {
            bytes = copy.or(bytes);
        }
        let Some(mut bytes) = bytes else {
            return Ok(None);
        };
        // The unkeyed checksum comes first, so that damage is never taken for another version or key.
        if !has_valid_checksum(&bytes) {
            return Err(create_corruption_error());
        }
        bytes.truncate(bytes.len() - blake3::OUT_LEN);
        let contents = &mut bytes[..];
        let stored_version = contents.get(MAGIC.len()).map_or(0, |byte| u32::from(*byte));
        let version = stored_version.clamp(1, FORMAT_VERSION);
        let header = encode_header(storage_key, version);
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
            .and_then(|plaintext| match version {
                1 => version_1::decode_manifest(plaintext),
                _ => postcard::from_bytes(plaintext).ok(),
            })
            .map(|mut manifest| {
                manifest.is_outdated = version < FORMAT_VERSION;
                if version < 3 {
                    for (header, _) in manifest
                        .shards
                        .iter_mut()
                        .flat_map(|shard| &mut shard.layers)
                    {
                        header.level = upgrade_level(header.level);
                    }
                }
                Some(manifest)
            })
            .ok_or_else(create_corruption_error)
    }

    /// Replaces the manifest durably. The contents of the files that it names must be synced.
    pub fn write_file(
        &self,
        file_system: &dyn FileSystem,
        storage_key: &StorageKey,
        nonce: Nonce,
    ) -> io::Result<()> {
        Self::write_files(file_system, &self.seal_contents(storage_key, nonce))
    }

    /// The same for the result of [`Self::seal_contents`].
    pub fn write_files(file_system: &dyn FileSystem, sealed_bytes: &[u8]) -> io::Result<()> {
        replace_files(file_system, &[FILE_NAME, COPY_FILE_NAME], sealed_bytes)
    }

    pub fn seal_contents(&self, storage_key: &StorageKey, nonce: Nonce) -> Vec<u8> {
        let header = encode_header(storage_key, FORMAT_VERSION);
        let prefix = [&header[..], &[0; NONCE_BYTES]].concat();
        let mut bytes = postcard::to_extend(self, prefix).expect("the manifest serializes");
        bytes.extend([0; TAG_BYTES]);
        let key = storage_key.derive_key("store manifest", &[]);
        seal_envelope(&key, nonce, &header, &mut bytes[header.len()..]);
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Makes both files equal to the one that [`Self::read_file`] has read, and returns whether the
    /// other was damaged. A crash between the two renames leaves them different, but intact.
    pub fn restore_copy(file_system: &dyn FileSystem) -> io::Result<bool> {
        let [original, copy] = read_both_files(file_system)?;
        let (name, bytes, outdated_bytes) =
            match original.as_deref().is_some_and(has_valid_checksum) {
                true => (COPY_FILE_NAME, original, copy),
                false => (FILE_NAME, copy, original),
            };
        if let Some(bytes) = bytes.filter(|bytes| Some(bytes) != outdated_bytes.as_ref()) {
            match replace_files(file_system, &[name], &bytes) {
                // A store must open on a full disk, and an outdated file must not outlive its runs.
                Err(error) if is_disk_full(&error) && outdated_bytes.is_some() => {
                    file_system.remove_file(name)?;
                }
                Err(error) if is_disk_full(&error) => {}
                result => result?,
            }
        }
        Ok(outdated_bytes.map_or(name == FILE_NAME, |bytes| !has_valid_checksum(&bytes)))
    }
}

/// Returns the manifest and its copy. If one is intact and the other is unreadable, that one is empty.
fn read_both_files(file_system: &dyn FileSystem) -> io::Result<[Option<Vec<u8>>; 2]> {
    let results = [FILE_NAME, COPY_FILE_NAME].map(|name| read_bytes(file_system, name));
    let has_intact_file = results
        .iter()
        .flatten()
        .flatten()
        .any(|bytes| has_valid_checksum(bytes));
    let [original, copy] = results.map(|result| match result {
        Err(error) if has_intact_file && is_unreadable(&error) => Ok(Some(Vec::new())),
        result => result,
    });
    Ok([original?, copy?])
}

fn read_bytes(file_system: &dyn FileSystem, name: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match file_system.open_file(name, Access::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(Some(bytes))
}

fn has_valid_checksum(bytes: &[u8]) -> bool {
    let parts = bytes.split_last_chunk::<{ blake3::OUT_LEN }>();
    parts.is_some_and(|(contents, checksum)| blake3::hash(contents) == *checksum)
}

fn replace_files(file_system: &dyn FileSystem, names: &[&str], bytes: &[u8]) -> io::Result<()> {
    for name in names {
        let file = file_system.create_file(&format!("{name}.tmp"))?;
        file.write_all_at(bytes, 0)?;
        sync_or_fail(file.sync_data())?;
    }
    // The directory entries of new runs must be durable before a manifest names them.
    sync_or_fail(file_system.sync_directory())?;
    for name in names {
        file_system.rename_file(&format!("{name}.tmp"), name)?;
    }
    sync_or_fail(file_system.sync_directory())
}

fn encode_header(storage_key: &StorageKey, version: u32) -> Vec<u8> {
    [
        &MAGIC[..],
        &version.to_le_bytes(),
        &storage_key.derive_fingerprint(),
    ]
    .concat()
}
