//! Keeps replaced and deleted versions as plain files. Nothing here overwrites or deletes one.

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use cap_std::fs::{Dir, OpenOptions};

const TRASH_DIRECTORY: &str = ".sorrel-notes/trash";

/// A version is stored as `TIME-INDEX/NOTE_PATH`, with the lowest index at which that path is free.
pub struct Trash {
    root: Dir,
    start_time: String,
}

impl Trash {
    /// `root` is the notes directory, to which every path is relative.
    pub fn new(root: Dir) -> Self {
        let time = humantime::format_rfc3339_seconds(SystemTime::now());
        // exFAT allows no colon.
        let start_time = time.to_string().replace(':', "");
        Self { root, start_time }
    }

    /// Moves `source`, a version of `note`, and returns its new path. A rename also keeps what an
    /// editor still writes through an open descriptor.
    pub fn move_file(&self, source: &Path, note: &Path) -> Result<PathBuf> {
        let destination = self.allocate_path(note)?;
        match self.root.rename(source, &self.root, &destination) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                self.create_file(&destination, self.root.open(source)?)?;
                self.root.remove_file(source)?;
            }
            result => {
                result?;
                sync_ancestors(&self.root, &destination)?;
            }
        }
        Ok(destination)
    }

    /// Durably stores a version of `note`, and returns its path.
    pub fn write_file(&self, note: &Path, content: &[u8]) -> Result<PathBuf> {
        let destination = self.allocate_path(note)?;
        self.create_file(&destination, content)?;
        Ok(destination)
    }

    fn allocate_path(&self, note: &Path) -> Result<PathBuf> {
        let mut index = 0;
        loop {
            let directory = format!("{TRASH_DIRECTORY}/{}-{index}", self.start_time);
            let path = Path::new(&directory).join(note);
            match self
                .root
                .symlink_metadata(&path)
                .map_err(|error| error.kind())
            {
                Ok(_) | Err(ErrorKind::NotADirectory) => index += 1,
                Err(_) => {
                    let parent = path.parent().context("the path is empty")?;
                    (self.root.create_dir_all(parent))
                        .with_context(|| format!("cannot create {parent:?}"))?;
                    return Ok(path);
                }
            }
        }
    }

    fn create_file(&self, path: &Path, mut content: impl Read) -> io::Result<()> {
        let mut file =
            (self.root).open_with(path, OpenOptions::new().write(true).create_new(true))?;
        io::copy(&mut content, &mut file)?;
        file.sync_all()?;
        sync_ancestors(&self.root, path)
    }
}

/// Makes the entries of the existing directories from `root` to `path` durable.
pub fn sync_ancestors(root: &Dir, path: &Path) -> io::Result<()> {
    for ancestor in path.ancestors().skip(1) {
        match root.open(Path::new(".").join(ancestor)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            directory => directory?.sync_all()?,
        }
    }
    Ok(())
}
