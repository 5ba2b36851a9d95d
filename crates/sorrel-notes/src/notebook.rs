//! Reconciles the files with the known changes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};

use crate::change::{Change, NotePath};
use crate::database::{Database, FileState, Head, hash_content};
use crate::directory::{NotesDirectory, STATE_DIRECTORY};

pub struct Notebook {
    pub database: Database,
    directory: NotesDirectory,
    /// Files that failed in this run. They stop no other file, and the next run retries them.
    skipped_files: BTreeSet<PathBuf>,
}

impl Notebook {
    pub fn open(path: &Path) -> Result<Self> {
        let directory =
            NotesDirectory::open(path).with_context(|| format!("cannot open notes={path:?}"))?;
        let database = Database::open(&path.join(STATE_DIRECTORY).join("state.sqlite"))?;
        Ok(Self {
            database,
            directory,
            skipped_files: BTreeSet::new(),
        })
    }

    /// Queues a change for every known note that differs from its state. Call it before receiving:
    /// a file that a killed run wrote is recognized only while it equals the heads.
    pub fn record_edits_and_deletions(&mut self) -> Result<()> {
        self.process_notes(self.database.list_paths()?, Self::record_local_change);
        Ok(())
    }

    /// Queues a change for every file without a state. Call it after receiving, so that the file is
    /// compared with the group's version.
    pub fn record_new_files(&mut self) -> Result<()> {
        let mut paths = BTreeSet::new();
        for file in self.directory.list_files()? {
            let text = file
                .to_str()
                .ok_or_else(|| anyhow!("the path is not UTF-8"));
            match text.and_then(|text| NotePath::try_from(text.to_owned())) {
                Ok(path) if self.database.load_file_state(&path)?.head_ids.is_empty() => {
                    paths.insert(path);
                }
                Ok(_) => {}
                Err(error) => self.skip_file(file, &error),
            }
        }
        self.process_notes(paths, Self::record_local_change);
        Ok(())
    }

    /// Makes every file reflect its heads.
    pub fn update_files(&mut self) -> Result<()> {
        let mut deleted_paths = Vec::new();
        for path in self.database.list_paths()? {
            let heads = self.database.load_heads(&path)?;
            let winner = select_content(&heads);
            if winner.is_none() {
                deleted_paths.push(path.clone());
            }
            // Each loser is durable as a note of its own before its file is replaced.
            for head in &heads {
                if head.content.is_some() && head.content.as_deref() != winner {
                    self.database.insert_conflict_copy(&Change {
                        path: path.build_conflict_path(head.id),
                        parents: Vec::new(),
                        content: head.content.clone(),
                    })?;
                }
            }
        }
        // Deletions come first, so that a file can replace a directory and the reverse.
        self.process_notes(deleted_paths, Self::update_file);
        self.process_notes(self.database.list_paths()?, Self::update_file);
        Ok(())
    }

    pub fn count_skipped_files(&self) -> usize {
        self.skipped_files.len()
    }

    fn record_local_change(&self, path: &NotePath) -> Result<()> {
        let content = self.directory.read_note(path)?;
        let state = self.database.load_file_state(path)?;
        let content_hash = hash_content(content.as_deref());
        if content_hash == state.content_hash {
            return Ok(());
        }
        let heads = self.database.load_heads(path)?;
        if content.as_deref() == select_content(&heads) {
            // The file is a copy from another device, or a crash preceded the saving of its state.
            return self
                .database
                .save_file_state(path, &build_file_state(&heads));
        }
        // A file that appears where all heads are deletions replaces them. With no parents it could
        // equal the deleted note's first version, and would be deleted too.
        let is_recreated = state.head_ids.is_empty() && select_content(&heads).is_none();
        let parents = match is_recreated {
            true => build_file_state(&heads).head_ids,
            false => state.head_ids,
        };
        let path = path.clone();
        self.database.insert_local_change(&Change {
            path,
            parents,
            content,
        })
    }

    fn update_file(&self, path: &NotePath) -> Result<()> {
        let heads = self.database.load_heads(path)?;
        let (old_state, new_state) = (
            self.database.load_file_state(path)?,
            build_file_state(&heads),
        );
        if old_state.head_ids == new_state.head_ids {
            return Ok(());
        }
        if old_state.content_hash != new_state.content_hash {
            let old_content = self.directory.read_note(path)?;
            let is_unchanged = hash_content(old_content.as_deref()) == old_state.content_hash;
            ensure!(is_unchanged, "it was edited during the sync");
            self.directory
                .replace_note(path, old_content.as_deref(), select_content(&heads))?;
        }
        self.database.save_file_state(path, &new_state)
    }

    fn process_notes(
        &mut self,
        paths: impl IntoIterator<Item = NotePath>,
        operation: fn(&Self, &NotePath) -> Result<()>,
    ) {
        for path in paths {
            if let Err(error) = operation(self, &path) {
                self.skip_file(path.as_str().into(), &error);
            }
        }
    }

    fn skip_file(&mut self, file: PathBuf, error: &anyhow::Error) {
        if self.skipped_files.insert(file.clone()) {
            crate::print_diagnostic(format_args!("skipped {file:?}: {error:#}"));
        }
    }
}

/// An edit wins over a deletion, and the lowest ID among edits, so every device selects the same.
fn select_content(heads: &[Head]) -> Option<&[u8]> {
    heads.iter().find_map(|head| head.content.as_deref())
}

fn build_file_state(heads: &[Head]) -> FileState {
    FileState {
        content_hash: hash_content(select_content(heads)),
        head_ids: heads.iter().map(|head| head.id).collect(),
    }
}
