//! The files that are not notes, by their names.

use std::ffi::OsStr;
use std::path::Path;

/// Names that editors, browsers and file managers create, apart from hidden ones.
const TEMPORARY_PREFIXES: [&str; 1] = ["~$"];
const TEMPORARY_SUFFIXES: [&str; 9] = [
    "~",
    ".bak",
    ".crdownload",
    ".crswap",
    ".swp",
    ".temp",
    ".tmp",
    "___jb_old___",
    "___jb_tmp___",
];
/// Files and directories that operating systems and storage servers add to any directory, in lower case.
const SYSTEM_NAMES: [&str; 8] = [
    "#recycle",
    "$recycle.bin",
    "@eadir",
    "desktop.ini",
    "icon\r",
    "lost+found",
    "system volume information",
    "thumbs.db",
];

pub fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

/// Returns whether programs delete a file by moving it into the directory `name`, such as `.trash`,
/// `.Trashes` or `.Trash-1000`.
pub fn is_trash_directory(name: &OsStr) -> bool {
    (name.to_ascii_lowercase().as_encoded_bytes()).starts_with(b".trash")
}

pub fn is_system_path(path: &Path) -> bool {
    (path.iter()).any(|name| {
        SYSTEM_NAMES
            .iter()
            .any(|system| name.eq_ignore_ascii_case(system))
    })
}

pub fn is_temporary(path: &Path) -> bool {
    let name = (path.file_name().unwrap_or_default().to_string_lossy()).to_ascii_lowercase();
    // `#todo.md#` is an autosave and `scan.pdf.part` a download, but `Chapter 1.part` is a note.
    let inner_name = (name
        .strip_prefix('#')
        .and_then(|name| name.strip_suffix('#')))
    .or_else(|| name.strip_suffix(".part"));
    is_system_path(path)
        || inner_name.is_some_and(|name| name.contains('.'))
        || (TEMPORARY_PREFIXES.iter()).any(|prefix| name.starts_with(prefix))
        || (TEMPORARY_SUFFIXES.iter()).any(|suffix| name.ends_with(suffix))
}
