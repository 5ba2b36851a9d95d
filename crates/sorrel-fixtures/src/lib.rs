//! Test support: opens the stored fixtures in `fixtures/FORMAT/vN/`. `docs/formats.md` lists them.
//!
//! A missing fixture fails its test, unless `SORREL_CREATE_FIXTURES` is set, in which case the test
//! creates it. Nothing here replaces stored bytes. Every function panics on failure.

mod generator;
mod json;
mod samples;
mod slow_link;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once};

use tempfile::TempDir;
use walkdir::WalkDir;

pub use self::generator::FixedValue;
pub use self::json::assert_json_includes;
pub use self::samples::Encoding;
pub use self::slow_link::{SlowLink, start_fast_clock};

const CREATE_VARIABLE: &str = "SORREL_CREATE_FIXTURES";

/// The contents of a directory, by relative path.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

/// The fixtures of one version of a format.
pub struct Fixtures {
    directory: PathBuf,
    allows_creation: bool,
    is_superseded: bool,
}

impl Fixtures {
    /// Selects `fixtures/{format}/v{version}`.
    pub fn new(format: &str, version: u32) -> Self {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures");
        Self {
            directory: root.join(format).join(format!("v{version}")),
            allows_creation: std::env::var_os(CREATE_VARIABLE).is_some_and(|value| value == "1"),
            is_superseded: false,
        }
    }

    /// Selects a version that a later one has replaced. Nothing is created in it, and its samples
    /// need not cover the enum variants that were appended since.
    pub fn for_superseded_version(format: &str, version: u32) -> Self {
        Self {
            allows_creation: false,
            is_superseded: true,
            ..Self::new(format, version)
        }
    }

    /// Returns the stored file `name`. `create` runs only to create it.
    pub fn read_file(&self, name: &str, create: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
        let path = self.create_if_missing(name, |path| write_file(path, &create()));
        fs::read(path).unwrap()
    }

    /// Asserts that the stored file `name` holds `text`.
    #[track_caller]
    pub fn assert_text(&self, name: &str, text: &str) {
        let stored_text = String::from_utf8(self.read_file(name, || text.into())).unwrap();
        for (line, stored_line) in text.lines().zip(stored_text.lines()) {
            assert_eq!(line, stored_line, "fixture={name}; see docs/formats.md");
        }
        assert_eq!(text, stored_text, "fixture={name}; see docs/formats.md");
    }

    /// Asserts that the stored file `name` lists `vectors`: labeled results of hashes and key
    /// derivations.
    #[track_caller]
    pub fn assert_vectors(&self, name: &str, vectors: &[(&str, &[u8])]) {
        let lines = vectors
            .iter()
            .map(|(label, bytes)| format!("{label}: {}\n", data_encoding::HEXLOWER.encode(bytes)));
        self.assert_text(name, &lines.collect::<String>());
    }

    /// Returns a temporary copy of the stored directory `name`. `create` runs only to create it, and
    /// fills the empty directory that it is given.
    pub fn copy_directory(&self, name: &str, create: impl FnOnce(&Path)) -> TempDir {
        let path = self.create_if_missing(name, |path| {
            let original = tempfile::tempdir().unwrap();
            create(original.path());
            write_files(path, &read_files(original.path()));
        });
        let copy = tempfile::tempdir().unwrap();
        write_files(copy.path(), &read_files(&path));
        copy
    }

    fn create_if_missing(&self, name: &str, create: impl FnOnce(&Path)) -> PathBuf {
        // Concurrent tests share fixtures, and must not read one that is partly written.
        static LOCKS: Mutex<BTreeMap<PathBuf, Arc<Once>>> = Mutex::new(BTreeMap::new());
        let path = self.directory.join(name);
        let once =
            Arc::clone((LOCKS.lock().unwrap().entry(path.clone())).or_insert(Once::new().into()));
        once.call_once_force(|_| {
            if !path.try_exists().unwrap() {
                assert!(
                    self.allows_creation,
                    "{path:?} is missing; {CREATE_VARIABLE}=1 creates it"
                );
                create(&path);
            }
        });
        path
    }
}

/// Reads every file under `directory`.
pub fn read_files(directory: &Path) -> Files {
    let entries = WalkDir::new(directory).into_iter().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().is_file());
    let read_entry = |entry: walkdir::DirEntry| {
        let relative_path = entry.path().strip_prefix(directory).unwrap();
        (relative_path.to_owned(), fs::read(entry.path()).unwrap())
    };
    files.map(read_entry).collect()
}

/// Writes `files` under `directory`, with their parent directories.
pub fn write_files(directory: &Path, files: &Files) {
    for (relative_path, contents) in files {
        write_file(&directory.join(relative_path), contents);
    }
}

/// Asserts that `open` fails with `expected_message`, and changes no file under `directory`.
#[track_caller]
pub fn assert_refusal<T, E: std::fmt::Display>(
    directory: &Path,
    expected_message: &str,
    open: impl FnOnce() -> Result<T, E>,
) {
    let expected_files = read_files(directory);
    let message = format!("{:#}", open().err().expect("`open` succeeded"));
    assert!(message.contains(expected_message), "{message}");
    assert!(read_files(directory) == expected_files, "a file changed");
}

fn write_file(path: &Path, contents: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}
