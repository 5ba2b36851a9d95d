//! `generate-recovery-key`, `derive-archive-key`, `export` and `create --from-archive`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use sorrel_client::{
    Archive, ArchiveCursor, ArchiveError, ArchiveKey, CURSOR_EXTENSION, Client, ClientError,
    DeviceError, generate_recovery_key, read_archive_cursors,
};

use super::arguments::{CreateArguments, DirectoryArguments, read_key_file};
use super::membership::{self, initialize_device};
use crate::output::{print_line, print_note};

/// No more of `--key-file` is read, because a mistaken path may have no end.
const MAX_KEY_FILE_BYTES: usize = 8192;

/// For the sync with which `export --full` learns whether the device lacks blobs.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Args)]
pub struct KeyArguments {
    /// A file with the recovery key, or for `export` with its archive key.
    #[arg(long, value_name = "FILE")]
    pub key_file: PathBuf,
}

#[derive(Debug, Args)]
pub struct ExportArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    #[command(flatten)]
    pub key: KeyArguments,
    /// The archive's directory. Several members may share it.
    #[arg(long, value_name = "DIR")]
    pub to: PathBuf,
    /// Sync, and export all that this device has again. With `is_complete=true`, the older segments are then needless.
    #[arg(long)]
    pub full: bool,
}

#[derive(Debug, Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    pub creation: CreateArguments,
    /// Start the inbox with the blobs that `export` has written to this directory.
    #[arg(long, value_name = "DIR", requires = "key_file")]
    pub from_archive: Option<PathBuf>,
    /// A file with the archive's recovery key.
    #[arg(long, value_name = "FILE", requires = "from_archive")]
    pub key_file: Option<PathBuf>,
    /// Restore the archive although a segment is missing or unreadable. Its blobs are reported as lost.
    #[arg(long, requires = "from_archive")]
    pub allow_missing_segments: bool,
}

pub fn print_recovery_key() -> anyhow::Result<()> {
    print_line(generate_recovery_key())
}

pub fn print_archive_key(arguments: &KeyArguments) -> anyhow::Result<()> {
    print_line(read_key::<ArchiveKey>(&arguments.key_file)?)
}

pub async fn create_device(arguments: RestoreArguments) -> anyhow::Result<()> {
    let Some((directory, key_file)) = arguments.from_archive.zip(arguments.key_file) else {
        return membership::create_device(arguments.creation).await;
    };
    let mut archive = Archive::from_directory(&directory, read_key(&key_file)?)
        .with_context(|| format!("cannot read {directory:?}"))?;
    archive.allows_missing = arguments.allow_missing_segments;
    if archive.allows_missing {
        for name in archive.list_missing_segments()? {
            print_note(format_args!(
                "warning: the segment name={name:?} is missing or unreadable"
            ));
        }
    }
    let restore = async |directory: PathBuf, url: &_, config, options| {
        Client::create_from_archive(directory, url, config, options, archive).await
    };
    let client =
        (initialize_device(arguments.creation, restore).await).map_err(add_restore_hint)?;
    print_line(client.get_device_id())
}

pub async fn export_archive(arguments: ExportArguments) -> anyhow::Result<()> {
    let (key, directory) = (read_key(&arguments.key.key_file)?, &arguments.to);
    let command = async |client: &Client| {
        (write_segments(client, &key, directory, arguments.full).await)
            .with_context(|| format!("cannot export to {directory:?}"))
    };
    arguments.device.run_with_client(command).await
}

async fn write_segments(
    client: &Client,
    key: &ArchiveKey,
    directory: &Path,
    is_full: bool,
) -> anyhow::Result<()> {
    if is_full {
        // After a failure the export is only incomplete.
        let _ = client.sync_once(SYNC_TIMEOUT).await;
    }
    let cursor_name = format!("{}.{CURSOR_EXTENSION}", client.get_device_id());
    let (cursor, has_other_exporter) = read_cursor(directory, &cursor_name, key)?;
    let mut cursor = cursor.filter(|_| !is_full);
    let (mut segment_count, mut exported_bytes, mut is_complete) = (0, 0, false);
    while let Some(segment) = client.export_archive(key, cursor.as_ref()).await? {
        // After a crash in between, the next export repeats these blobs.
        write_file(directory, &segment.name, &segment.data)?;
        write_file(directory, &cursor_name, &segment.cursor.0)?;
        segment_count += 1;
        exported_bytes += segment.data.len();
        // A file's name does not say whose segment it is.
        is_complete = is_full && segment.is_complete && !has_other_exporter;
        cursor = Some(segment.cursor);
    }
    if is_full && !is_complete {
        print_note(
            "warning: keep the older segments, which may have blobs that this device lacks. It has \
             pruned or lost blobs, is not synced or is a restored backup, or another device has \
             exported to this directory",
        );
    }
    print_line(format_args!(
        "exported segment_count={segment_count} bytes={exported_bytes} is_complete={is_complete}"
    ))
}

/// Returns the cursor `name`, unless it or its last segment is missing or damaged, and whether `directory` has
/// another one. Fails if `key` opens none, since no key would restore the segments of two.
fn read_cursor(
    directory: &Path,
    name: &str,
    key: &ArchiveKey,
) -> anyhow::Result<(Option<ArchiveCursor>, bool)> {
    let mut cursors = match read_archive_cursors(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((None, false)),
        result => result?,
    };
    if !cursors
        .values()
        .flatten()
        .any(|cursor| cursor.is_readable(key))
        && let Some((name, result)) = cursors.pop_first()
    {
        result.with_context(|| format!("cannot read {name:?}"))?;
        anyhow::bail!(
            "{name:?} belongs to another key, or is damaged; use a new directory for a new key, \
             or else delete that file"
        );
    }
    let cursor = cursors.remove(name).and_then(Result::ok).filter(|cursor| {
        let has_segment = |name| directory.join(name).exists();
        cursor.is_readable(key) && cursor.get_segment_name().is_some_and(has_segment)
    });
    Ok((cursor, !cursors.is_empty()))
}

/// Makes the file appear whole and durable, or not at all.
fn write_file(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let new_directory_count = (directory.ancestors())
        .take_while(|path| !path.as_os_str().is_empty() && !path.exists())
        .count();
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    (std::path::absolute(directory)?.ancestors())
        .take(1 + new_directory_count)
        .try_for_each(sync_directory)
}

/// Windows cannot open a directory as a file, and SMB and some FUSE file systems cannot sync one.
fn sync_directory(directory: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, Unsupported};
    if cfg!(windows) {
        return Ok(());
    }
    match File::open(directory)?.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported) => Ok(()),
        result => result,
    }
}

fn read_key<T: FromStr<Err = ArchiveError>>(path: &Path) -> anyhow::Result<T> {
    let read = || -> anyhow::Result<T> { Ok(read_key_file(path, MAX_KEY_FILE_BYTES)?.parse()?) };
    read().with_context(|| format!("cannot use {path:?}"))
}

fn add_restore_hint(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref::<ClientError>() {
        Some(cause)
            if matches!(
                cause.get_device_error(),
                Some(DeviceError::Archive(ArchiveError::MissingSegment { .. }))
            ) || matches!(cause, ClientError::UnreadableSegment { .. }) =>
        {
            anyhow::anyhow!("{error}; pass --allow-missing-segments to restore the others")
        }
        _ => error,
    }
}
