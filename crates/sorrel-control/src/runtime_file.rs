//! A few numbers that outlive a process, but neither a reboot nor a restore of the machine's disks.
//!
//! A process notes there how far its disk has advanced. If the next one finds that note and the disk
//! agrees with it, the disk was not rolled back in between.

use std::fs::{DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::OFlags;
use sorrel_net::config::create_private_directory;
use sorrel_net::secrets::{NodeSecrets, Secret};
use sorrel_relay::NodeConfig;
use sorrel_wire::keys::derive_bytes;

/// Of the position file, and of the runtime files of earlier releases.
const UNBOUND_VERSION: u8 = 1;

/// The checksum also covers the identity of the file, so a copy proves nothing.
const BOUND_VERSION: u8 = 2;

const CHECKSUM_BYTES: usize = 16;

/// The version, up to four values and a checksum.
const MAX_FILE_BYTES: usize = 1 + 4 * 8 + CHECKSUM_BYTES;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// A file in [`NodeConfig::runtime_directory`].
pub struct RuntimeFile<const VALUE_COUNT: usize = 3> {
    /// `None` if no directory is configured, and the default one is unusable.
    file: Option<File>,
    /// It depends on the kernel's boot ID, so the file proves nothing after a reboot even if it is on a disk.
    checksum_key: Secret,
    /// The device, inode and birth time of a runtime file.
    file_id: Option<[u64; 3]>,
}

impl RuntimeFile {
    /// Applies if neither `runtime_directory` nor `$RUNTIME_DIRECTORY` is set.
    pub const DEFAULT_DIRECTORY: &str = "/dev/shm";
}

impl<const VALUE_COUNT: usize> RuntimeFile<VALUE_COUNT> {
    const FILE_BYTES: usize = 1 + VALUE_COUNT * 8 + CHECKSUM_BYTES;

    /// Opens or creates this node's file with `extension`. No other node, and no copy of this node's
    /// directory, has the same one.
    pub fn open(config: &NodeConfig, secrets: &NodeSecrets, extension: &str) -> io::Result<Self> {
        // systemd joins several directories with colons.
        let variable = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or_default();
        let configured_directory = (config.runtime_directory.clone())
            .or_else(|| std::env::split_paths(&variable).find(|path| path != Path::new("")));
        let directory =
            (configured_directory.as_deref()).unwrap_or(Path::new(RuntimeFile::DEFAULT_DIRECTORY));
        let credentials_directory = config.credentials_directory.canonicalize()?;
        let path_bytes = credentials_directory.as_os_str().as_encoded_bytes();
        let hash = derive_bytes(
            "runtime file name",
            &[&secrets.cluster_secret.0, path_bytes],
        );
        let (hash, node_id) = (u64::from_le_bytes(hash), config.node_id.0);
        let path = directory.join(format!("sorrel-{hash:016x}-{node_id}.{extension}"));
        if configured_directory.is_some() {
            let result = DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(directory);
            result.map_err(|error| describe_error(&error, directory))?;
        }
        let file = match open_file(&path) {
            Ok(file) => Some(file),
            // A file that exists and is not kept up to date could prove a later start wrongly.
            Err(error) if configured_directory.is_some() || path.exists() => {
                return Err(describe_error(&error, directory));
            }
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot create the runtime file, so each crash counts as a power loss; set runtime_directory");
                None
            }
        };
        let boot_id = std::fs::read(BOOT_ID_PATH).unwrap_or_default();
        let key = derive_bytes("runtime file key", &[&secrets.storage_key.0, &boot_id]);
        Ok(Self {
            file_id: file.as_ref().map(read_file_id).transpose()?,
            file,
            checksum_key: Secret(key),
        })
    }

    /// Opens or creates a file of the same format in the state directory, which is valid after a reboot
    /// too. A restore may include it, so it can expose a rollback, but prove nothing.
    pub fn open_durable(config: &NodeConfig, secrets: &NodeSecrets) -> io::Result<Self> {
        let directory = config.get_state_directory();
        create_private_directory(directory)?;
        let file = open_file(&get_position_file(config))?;
        File::open(directory)?.sync_all()?;
        Ok(Self {
            file: Some(file),
            checksum_key: Secret(derive_bytes("position file key", &[&secrets.storage_key.0])),
            file_id: None,
        })
    }

    /// Returns when the file was created, if its file system records that. No copy keeps it.
    pub fn read_birth_time_ns(&self) -> Option<u64> {
        read_birth_time_ns(self.file.as_ref()?.metadata())
    }

    /// Like [`Self::write_values`], with an fsync.
    pub fn write_durable_values(&self, values: [u64; VALUE_COUNT]) -> io::Result<()> {
        self.write_values(values)?;
        self.file.as_ref().map_or(Ok(()), File::sync_data)
    }

    /// Returns the last written values, or `None` if the file is new, damaged, copied or from another boot.
    pub fn read_values(&self) -> Option<[u64; VALUE_COUNT]> {
        let mut bytes = [0; MAX_FILE_BYTES];
        self.file
            .as_ref()?
            .read_exact_at(&mut bytes[..Self::FILE_BYTES], 0)
            .ok()?;
        let (chunks, _) = bytes[1..].as_chunks();
        let values = chunks.first_chunk()?.map(u64::from_le_bytes);
        let file_id = self.file_id.filter(|_| bytes[0] == BOUND_VERSION);
        (self.encode_values(file_id, values) == bytes).then_some(values)
    }

    /// Replaces the values with one system call. After an error the caller must stop.
    pub fn write_values(&self, values: [u64; VALUE_COUNT]) -> io::Result<()> {
        let bytes = self.encode_values(self.file_id, values);
        let write = |file: &File| file.write_all_at(&bytes[..Self::FILE_BYTES], 0);
        self.file.as_ref().map_or(Ok(()), write)
    }

    fn encode_values(
        &self,
        file_id: Option<[u64; 3]>,
        values: [u64; VALUE_COUNT],
    ) -> [u8; MAX_FILE_BYTES] {
        let mut bytes = [0; MAX_FILE_BYTES];
        bytes[0] = file_id.map_or(UNBOUND_VERSION, |_| BOUND_VERSION);
        let (contents, checksum) = bytes[..Self::FILE_BYTES]
            .split_last_chunk_mut::<CHECKSUM_BYTES>()
            .expect("it fits");
        contents[1..].copy_from_slice(values.map(u64::to_le_bytes).as_flattened());
        let key = &self.checksum_key.0;
        *checksum = match file_id.map(|id| id.map(u64::to_le_bytes)) {
            Some(id) => derive_bytes("runtime file", &[key, contents, id.as_flattened()]),
            None => derive_bytes("runtime file", &[key, contents]),
        };
        bytes
    }
}

/// Returns the path of [`RuntimeFile::open_durable`].
pub fn get_position_file(config: &NodeConfig) -> PathBuf {
    (config.get_state_directory()).join(format!("node-{}.position", config.node_id.0))
}

/// Allocates the file's page, so that a file system which fills up later fails no write.
fn open_file(path: &Path) -> io::Result<File> {
    // Every user can write to the default directory.
    let file = (File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false))
    .mode(0o600)
    .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
    .open(path)?;
    if file.metadata()?.len() == 0
        && let Err(error) = file.write_all_at(&[0; MAX_FILE_BYTES], 0)
    {
        std::fs::remove_file(path)?;
        return Err(error);
    }
    Ok(file)
}

fn read_file_id(file: &File) -> io::Result<[u64; 3]> {
    let metadata = file.metadata()?;
    let birth_time_ns = read_birth_time_ns(file.metadata()).unwrap_or_default();
    Ok([metadata.dev(), metadata.ino(), birth_time_ns])
}

/// Returns when the file with `metadata` was created, if its file system records that.
pub fn read_birth_time_ns(metadata: io::Result<Metadata>) -> Option<u64> {
    let time = metadata.ok()?.created().ok()?;
    Some(time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos() as u64)
}

fn describe_error(error: &io::Error, directory: &Path) -> io::Error {
    let message = format!("cannot use runtime_directory={directory:?}: {error}");
    io::Error::new(error.kind(), message)
}

#[cfg(test)]
mod tests {
    use sorrel_fixtures::Fixtures;

    use super::*;

    const VALUES: [u64; 3] = [1, 0x0203, u64::MAX];

    fn open_with_key(directory: &Path, key_byte: u8) -> RuntimeFile {
        RuntimeFile {
            file: Some(open_file(&directory.join("file")).unwrap()),
            checksum_key: Secret([key_byte; 32]),
            file_id: Some([1, 2, 3]),
        }
    }

    #[test]
    fn reads_version_1_only_with_the_key_of_its_boot() {
        let write_values = |path: &Path| open_with_key(path, 1).write_values(VALUES).unwrap();
        let directory = Fixtures::new("runtime-file", 1).copy_directory("runtime", write_values);
        assert_eq!(
            open_with_key(directory.path(), 1).read_values(),
            Some(VALUES)
        );
        assert_eq!(open_with_key(directory.path(), 2).read_values(), None);
    }

    #[test]
    fn reads_version_2_only_from_the_same_file() {
        let write_values = |path: &Path| open_with_key(path, 1).write_values(VALUES).unwrap();
        let directory = Fixtures::new("runtime-file", 2).copy_directory("runtime", write_values);
        let mut file = open_with_key(directory.path(), 1);
        assert_eq!(file.read_values(), Some(VALUES));
        file.file_id = Some([1, 4, 3]);
        assert_eq!(file.read_values(), None);
    }

    #[test]
    fn ignores_new_and_damaged_files() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_with_key(directory.path(), 1);
        assert_eq!(file.read_values(), None);
        for bit_index in 0..8 * RuntimeFile::<3>::FILE_BYTES {
            let mut bytes = file.encode_values(file.file_id, VALUES);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            std::fs::write(directory.path().join("file"), bytes).unwrap();
            assert_eq!(file.read_values(), None, "bit_index={bit_index}");
        }
    }
}
