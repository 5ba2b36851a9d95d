//! `generate-recovery-key`, `derive-archive-key`, `export` and `create --from-archive`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use clap::Args;
use sorrel_client::{
    Archive, ArchiveError, ArchiveKey, Client, DeviceError, ExportSummary, generate_recovery_key,
};
use zeroize::Zeroizing;

use super::arguments::{CreateArguments, DirectoryArguments};
use super::membership::{self, initialize_device};
use crate::output::print_line;

/// No more of `--key-file` is read, because a mistaken path may have no end.
const MAX_KEY_FILE_BYTES: usize = 8192;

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
    /// Export all that this device has again. If it has pruned nothing, its older segments are then needless.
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
    /// Restore the archive although a segment is missing. Its blobs are reported as lost.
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
        let export = client.export_to_directory(&key, directory, arguments.full);
        let ExportSummary {
            segment_count,
            exported_bytes,
        } = (export.await).with_context(|| format!("cannot export to {directory:?}"))?;
        print_line(format_args!(
            "exported segment_count={segment_count} bytes={exported_bytes}"
        ))
    };
    arguments.device.run_with_client(command).await
}

fn read_key<T: FromStr<Err = ArchiveError>>(path: &Path) -> anyhow::Result<T> {
    let read = || -> anyhow::Result<T> {
        let mut text = Zeroizing::new(String::with_capacity(MAX_KEY_FILE_BYTES));
        (File::open(path)?.take(MAX_KEY_FILE_BYTES as u64)).read_to_string(&mut text)?;
        Ok(text.parse()?)
    };
    read().with_context(|| format!("cannot use {path:?}"))
}

fn add_restore_hint(error: anyhow::Error) -> anyhow::Error {
    match (error.downcast_ref()).and_then(sorrel_client::ClientError::get_device_error) {
        Some(DeviceError::Archive(ArchiveError::MissingSegment { .. })) => {
            anyhow::anyhow!("{error}; pass --allow-missing-segments to restore the others")
        }
        _ => error,
    }
}
