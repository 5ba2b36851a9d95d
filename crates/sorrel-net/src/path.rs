//! Paths as people write them in options and configuration files.

use std::path::{Path, PathBuf};

/// A path that would not name what its author meant.
#[derive(Debug, thiserror::Error)]
pub enum PathError {
    /// It would name the directory that it is relative to.
    #[error("the path is empty")]
    Empty,

    /// It would name a new directory such as `$HOME`.
    #[error("{0:?} has \"~\" or a variable, which is not expanded; write the full path")]
    Unexpanded(PathBuf),
}

/// Returns `path` relative to `base_directory`. Shell syntax is an error, unless a file has that very name.
pub fn resolve_path(base_directory: &Path, path: &Path) -> Result<PathBuf, PathError> {
    let has_shell_syntax = |prefix: &&Path| {
        let name = prefix.file_name().unwrap_or_default().to_string_lossy();
        let starts_variable =
            |character: char| character.is_ascii_alphabetic() || "_{(".contains(character);
        (name.starts_with('~') && prefix.components().count() == 1)
            || name
                .split('$')
                .skip(1)
                .any(|suffix| suffix.starts_with(starts_variable))
    };
    let mut prefixes = path.ancestors().filter(has_shell_syntax);
    if prefixes.any(|prefix| !base_directory.join(prefix).exists()) {
        Err(PathError::Unexpanded(path.to_owned()))
    } else if path.as_os_str().is_empty() {
        Err(PathError::Empty)
    } else {
        Ok(base_directory.join(path))
    }
}
