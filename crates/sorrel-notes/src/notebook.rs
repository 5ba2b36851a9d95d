//! Makes the files reflect the known changes. `local_changes` is the other direction.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::change::{ChangeId, NotePath, generate_nonce, hash_content};
use crate::database::{Database, FileState, select_content};
use crate::directory::{NotesDirectory, STATE_DIRECTORY};

pub struct Notebook {
    pub database: Database,
    pub directory: NotesDirectory,
    /// The extra parent of local changes. It is derived before this run binds the directory to its
    /// device, whose ID differs from the original's after a restore.
    pub nonce: ChangeId,
    /// Subdirectories that could not be listed in this run. The state of their files is unknown.
    pub unlisted_directories: Vec<PathBuf>,
    /// Files and subdirectories that failed in this run. They stop no other file, and the next run retries them.
    skipped_files: BTreeSet<PathBuf>,
}

impl Notebook {
    pub fn open(path: &Path) -> Result<Self> {
        let directory =
            NotesDirectory::open(path).with_context(|| format!("cannot open notes={path:?}"))?;
        let database = Database::open(&path.join(STATE_DIRECTORY).join("state.sqlite"))?;
        Ok(Self {
            nonce: generate_nonce(database.load_device_id()?),
            database,
            directory,
            unlisted_directories: Vec::new(),
            skipped_files: BTreeSet::new(),
        })
    }

    /// Makes every file reflect its heads. Unless `is_history_complete`, it leaves notes with
    /// several heads: a version and its descendant are both heads while one between is missing.
    pub fn update_files(&mut self, is_history_complete: bool) -> Result<()> {
        let (mut deleted_paths, mut written_paths) = (Vec::new(), BTreeSet::new());
        for path in self.database.list_paths()? {
            let heads = self.database.load_heads(&path)?;
            // Without a head, the version that replaces the known ones has yet to arrive.
            if heads.is_empty() || heads.len() > 1 && !is_history_complete {
                continue;
            }
            let winner = select_content(&heads);
            // Each loser is durable as a note of its own before its file is replaced.
            for head in &heads {
                if head.content.is_some() && head.content.as_deref() != winner {
                    written_paths.insert(self.database.insert_conflict_copy(&path, head)?);
                }
            }
            match winner {
                Some(_) => drop(written_paths.insert(path)),
                None => deleted_paths.push(path),
            }
        }
        // Deletions come first, so that a file can replace a directory and the reverse, and a name
        // can replace one that the file system treats as equal.
        for path in deleted_paths.into_iter().chain(written_paths) {
            if !self.skipped_files.contains(path.as_path())
                && !(self.unlisted_directories.iter())
                    .any(|directory| path.as_path().starts_with(directory))
                && let Err(error) = self.update_file(&path)
            {
                self.skip_file(path.as_path(), &error);
            }
        }
        Ok(())
    }

    pub fn count_skipped_files(&self) -> usize {
        self.skipped_files.len()
    }

    pub fn skip_file(&mut self, file: &Path, error: &anyhow::Error) {
        if self.skipped_files.insert(file.into()) {
            crate::print_diagnostic(format_args!("skipped {file:?}: {error:#}"));
        }
    }

    fn update_file(&self, path: &NotePath) -> Result<()> {
        let heads = self.database.load_heads(path)?;
        let old_state = self.database.load_file_state(path)?;
        let mut new_state = FileState::from_heads(&heads, old_state.modified_ns);
        if old_state.head_ids == new_state.head_ids {
            return Ok(());
        }
        if old_state.content_hash != new_state.content_hash {
            let old_content = self.directory.read_note(path)?;
            ensure!(
                old_content.is_none() || old_state.content_hash.is_some(),
                "a file with this name exists, possibly in another letter case or Unicode form; \
                 if this repeats, rename one of them"
            );
            let is_unchanged = hash_content(old_content.as_deref()) == old_state.content_hash;
            ensure!(is_unchanged, "it was edited during the sync");
            let content = select_content(&heads);
            (self.directory).replace_note(path, old_content.as_deref(), content)?;
            let modified_ns = content.map(|_| self.directory.read_modification_time(path));
            new_state.modified_ns = modified_ns.transpose()?;
        }
        self.database.save_file_state(path, &new_state)
    }
}
