//! TOML configuration files and atomic file writes.
//!
//! Declare sizes as `bytesize::ByteSize`, which accepts `"64MiB"` and `"64 MB"`.

use std::fs::{DirBuilder, DirEntry, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::text::is_invisible;
use toml::de::DeTable;

pub use crate::path::{PathError, resolve_path};

const TEMPORARY_FILE_PREFIX: &str = ".sorrel-tmp-";

/// Version of every TOML file. People write some of them, so a file may omit [`VERSION_KEY`], and is
/// then of version 1.
const FORMAT_VERSION: u32 = 1;
const VERSION_KEY: &str = "format_version";

/// A hundred times the configuration of a node in a cluster of 2,000.
const MAX_FILE_BYTES: usize = 16 << 20;

/// A configuration file that cannot be used. It does not quote the file, which may hold secrets.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file is missing, unreadable, too large or not UTF-8.
    #[error("cannot read {path:?}: {cause}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },

    /// The file is not TOML or of an unknown version, or a key is missing, unknown or has an invalid
    /// value.
    #[error("{path:?}, line {line_number}{}: {cause}", format_key(key))]
    Invalid {
        /// The file.
        path: PathBuf,
        /// Counts from 1.
        line_number: usize,
        /// The dotted path of the key, or after a syntax error the key on that line, if any.
        key: Option<String>,
        /// What is wrong.
        cause: String,
    },

    /// A path in the file was written for a shell.
    #[error("{path:?}, key {key:?}: {cause}")]
    Path {
        /// The file.
        path: PathBuf,
        /// The key with that path.
        key: &'static str,
        /// What is wrong.
        cause: PathError,
    },
}

/// Applies [`resolve_path`] to the value of each key in `paths`, relative to `config_file`.
pub fn resolve_config_paths<const COUNT: usize>(
    config_file: &Path,
    paths: [(&'static str, Option<&mut PathBuf>); COUNT],
) -> Result<(), ConfigError> {
    let base_directory = config_file.parent().unwrap_or(config_file);
    for (key, path) in paths {
        let Some(path) = path else { continue };
        *path = resolve_path(base_directory, path).map_err(|cause| {
            let path = config_file.to_owned();
            ConfigError::Path { path, key, cause }
        })?;
    }
    Ok(())
}

/// Reads a TOML file, without its `format_version`. A byte order mark and CRLF line ends are accepted.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text(path).map_err(|cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    })?;
    let build_error = |span: Option<Range<usize>>, key: Option<String>, message: &str| {
        let offset = span.map_or(0, |span| span.start);
        let preceding_text = &text[..text.floor_char_boundary(offset)];
        ConfigError::Invalid {
            path: path.to_owned(),
            line_number: 1 + preceding_text.matches('\n').count(),
            key: key.or_else(|| find_key_on_last_line(preceding_text)),
            cause: remove_misplaced_string(message),
        }
    };
    let mut document = DeTable::parse(&text).map_err(|error| {
        let message = match find_invisible_character(&text, error.span().unwrap_or_default().start)
        {
            Some(character) => format!(
                "the line has the invisible character U+{:04X}; type it again",
                u32::from(character)
            ),
            None => error.message().to_owned(),
        };
        build_error(error.span(), None, &message)
    })?;
    if let Some(version) = document.get_mut().remove(VERSION_KEY)
        && text.get(version.span()).map(str::parse) != Some(Ok(FORMAT_VERSION))
    {
        let message = match version.get_ref().is_integer() {
            true => format!("this release supports only {VERSION_KEY}={FORMAT_VERSION}"),
            false => "expected an integer, without quotes".to_owned(),
        };
        return Err(build_error(Some(version.span()), None, &message));
    }
    serde_path_to_error::deserialize(toml::Deserializer::from(document)).map_err(|error| {
        let key = (error.path().iter().len() > 0).then(|| error.path().to_string());
        build_error(error.inner().span(), key, error.inner().message())
    })
}

/// Writes `format_version` and `value` as TOML with [`write_file_atomically`].
pub fn save_toml<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    let text = toml::to_string(value).map_err(io::Error::other)?;
    write_file_atomically(path, format!("{VERSION_KEY} = {FORMAT_VERSION}\n{text}"))
}

/// Creates `path` and its missing parents, accessible to the owner only (mode 0700).
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot create {path:?}: {error}")))
}

/// Replaces `path` with `contents`, durably and readable by the owner only (mode 0600).
///
/// A reader, or a restart after a crash, sees the old or the new contents in full. The next write
/// in the same directory removes the contents that a killed writer left in its temporary file. If
/// `path` is a symbolic link, its target is replaced, and must exist.
pub fn write_file_atomically(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let write = || {
        let path = match path.is_symlink() {
            true => path.canonicalize()?,
            false => std::path::absolute(path)?,
        };
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        for entry in directory.read_dir()?.flatten() {
            // Fails for a file that another writer has locked, renamed or removed.
            let _ = remove_file_if_orphaned(&entry);
        }
        let mut file = tempfile::NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, directory)?;
        file.as_file().lock()?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| io::Error::new(error.kind(), format!("cannot write {path:?}: {error}")))
}

/// A writer locks its temporary file from before the first byte until after the rename. An empty file
/// therefore stays: its writer may be about to lock it.
fn remove_file_if_orphaned(entry: &DirEntry) -> io::Result<()> {
    let is_temporary = (entry.file_name().to_string_lossy()).starts_with(TEMPORARY_FILE_PREFIX);
    if is_temporary && entry.file_type()?.is_file() && entry.metadata()?.len() > 0 {
        File::open(entry.path())?.try_lock_shared()?;
        std::fs::remove_file(entry.path())?;
    }
    Ok(())
}

fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    (File::open(path)?.take(MAX_FILE_BYTES as u64 + 1)).read_to_end(&mut bytes)?;
    if bytes.len() > MAX_FILE_BYTES {
        return Err(io::Error::other(format!(
            "it exceeds max_bytes={MAX_FILE_BYTES}"
        )));
    }
    String::from_utf8(bytes)
        .map_err(|_| io::Error::other("it is not UTF-8; save it in that encoding"))
}

/// Returns the first such character outside of ASCII on the line that has `offset`.
fn find_invisible_character(text: &str, offset: usize) -> Option<char> {
    let line_index = text[..text.floor_char_boundary(offset)]
        .matches('\n')
        .count();
    let line = text
        .trim_start_matches('\u{feff}')
        .lines()
        .nth(line_index)?;
    line.chars()
        .find(|character| !character.is_ascii() && is_invisible(*character))
}

/// The parser names no key in a syntax error, such as a size without quotes.
fn find_key_on_last_line(text: &str) -> Option<String> {
    let (key, _) = text.rsplit('\n').next()?.split_once('=')?;
    Some(key.trim_start_matches('\u{feff}').trim().to_owned())
}

/// `serde` quotes a string that has the wrong type, such as an access token without its brackets.
fn remove_misplaced_string(message: &str) -> String {
    let parts = (message.strip_prefix("invalid type: string \""))
        .and_then(|rest| rest.rsplit_once("\", expected "));
    match parts {
        Some((_, expected)) => format!("invalid type: string, expected {expected}"),
        None => message.to_owned(),
    }
}

fn format_key(key: &Option<String>) -> String {
    key.as_ref()
        .map_or_else(String::new, |key| format!(", key {key:?}"))
}
