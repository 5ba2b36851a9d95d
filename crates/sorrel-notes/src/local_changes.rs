//! Finds the files that differ from their states, and records them as changes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};

use crate::change::{Change, ContentHash, NotePath, hash_content};
use crate::database::{FileState, Head, select_content};
use crate::listing::Listing;
use crate::names::is_system_path;
use crate::notebook::Notebook;

/// This many missing notes are a mass deletion.
const MASS_DELETION_COUNT: usize = 10;
/// So are this many, if they are most of one directory.
const DIRECTORY_DELETION_COUNT: usize = 3;

/// What a run does about notes that are missing or emptied.
#[derive(Clone, Copy)]
pub enum MissingNotePolicy {
    FailOnMassDeletion,
    Delete,
    Restore,
}

/// A file that differs from its state.
pub struct Difference {
    path: NotePath,
    old_hash: Option<ContentHash>,
    new_hash: Option<ContentHash>,
    modified_ns: Option<i64>,
    /// Whether any change with this path is known.
    is_known: bool,
}

impl Difference {
    /// Returns whether the file predates the version that it replaced, as on a disk that is mounted
    /// again. Its content is no evidence, because an undo also returns to earlier content.
    fn is_older_than(&self, state: &FileState) -> bool {
        self.new_hash.is_some() && self.modified_ns < state.modified_ns
    }
}

impl Notebook {
    /// Returns the differences that stayed the same for `settle_time`, and skips the others.
    pub fn find_differences(&mut self, settle_time: Duration) -> Result<Vec<Difference>> {
        let listing = self.directory.list_files()?;
        let mut differences = self.compare_listing(&listing)?;
        if differences.is_empty() {
            return Ok(differences);
        }
        std::thread::sleep(settle_time);
        let later_listing = self.directory.list_files()?;
        let is_changing = |difference: &mut Difference| {
            !listing.is_unchanged(&later_listing, difference.path.as_path())
        };
        for difference in differences.extract_if(.., is_changing) {
            self.skip_file(difference.path.as_path(), &anyhow!("it is being written"));
        }
        Ok(differences)
    }

    /// Applies `policy`, and returns the differences that remain to be recorded.
    pub fn handle_missing_notes(
        &mut self,
        mut differences: Vec<Difference>,
        policy: MissingNotePolicy,
    ) -> Result<Vec<Difference>> {
        let new_hashes = BTreeSet::from_iter(differences.iter().filter_map(|file| file.new_hash));
        let empty_hash = hash_content(Some(&[]));
        // A note whose content is now at another path was renamed.
        let is_missing = |file: &Difference| {
            (file.new_hash.is_none() || file.new_hash == empty_hash)
                && file
                    .old_hash
                    .is_some_and(|hash| !new_hashes.contains(&hash))
        };
        match policy {
            MissingNotePolicy::FailOnMassDeletion => {
                let missing_files = differences.iter().filter(|file| is_missing(file));
                let missing_paths = Vec::from_iter(missing_files.map(|file| file.path.clone()));
                check_deletion_count(&missing_paths, &self.database.list_present_paths()?)?;
                for (path, new_path) in self.find_excluded_renames(&missing_paths)? {
                    differences.retain(|file| file.path != path);
                    let error = anyhow!(
                        "its content is now in {new_path:?}, a name that is not synced. Rename that \
                         file, or pass --confirm-deletions to delete the note on every device"
                    );
                    self.skip_file(path.as_path(), &error);
                }
            }
            MissingNotePolicy::Delete => {}
            MissingNotePolicy::Restore => {
                for file in differences.extract_if(.., |file| is_missing(file)) {
                    // It reflects no head, so `update_files` replaces it.
                    let state = FileState {
                        content_hash: file.new_hash,
                        ..FileState::default()
                    };
                    self.database.save_file_state(&file.path, &state)?;
                }
            }
        }
        Ok(differences)
    }

    /// Returns the edits, and the files that must be compared with the group's versions first. During
    /// the initial sync, the version that a file was copied from may follow others of its note.
    pub fn separate_new_files(
        &self,
        differences: Vec<Difference>,
        is_initial_sync: bool,
    ) -> Result<(Vec<Difference>, Vec<Difference>)> {
        let (mut edits, mut new_files) = (Vec::new(), Vec::new());
        for difference in differences {
            let is_edit = match (difference.old_hash, difference.new_hash) {
                (None, Some(hash)) if is_initial_sync => {
                    self.database.has_version(&difference.path, hash)?
                }
                _ => difference.is_known,
            };
            match is_edit {
                true => edits.push(difference),
                false => new_files.push(difference),
            }
        }
        Ok((edits, new_files))
    }

    /// Stores this run's nonce for `new_files`, so that a later run repeats the original's changes.
    pub fn store_restored_files(&self, new_files: &[Difference]) -> Result<()> {
        new_files.iter().try_for_each(|file| {
            self.database
                .insert_restored_file(&file.path, file.new_hash, self.nonce)
        })
    }

    /// Queues a change for each of `differences`.
    pub fn record_differences(&mut self, differences: &[Difference]) {
        for difference in differences {
            if let Err(error) = self.record_difference(difference) {
                self.skip_file(difference.path.as_path(), &error);
            }
        }
    }

    pub fn skip_differences(&mut self, differences: &[Difference], reason: &'static str) {
        for difference in differences {
            self.skip_file(difference.path.as_path(), &anyhow!(reason));
        }
    }

    /// Returns each of `missing_paths` whose content is in a file that is not synced, with that file.
    fn find_excluded_renames(
        &self,
        missing_paths: &[NotePath],
    ) -> Result<Vec<(NotePath, PathBuf)>> {
        if missing_paths.is_empty() {
            return Ok(Vec::new());
        }
        let listing = self.directory.list_all_files()?;
        let mut renames = Vec::new();
        for path in missing_paths {
            let heads = self.database.load_heads(path)?;
            let new_file = listing.iter_excluded_files().find(|(file, stamp)| {
                (heads.iter().filter_map(|head| head.content.as_deref())).any(|content| {
                    // Any empty file, such as `.gitkeep`, would equal an empty note.
                    !content.is_empty()
                        && stamp.byte_count == content.len() as u64
                        && self.directory.has_content(file, content)
                })
            });
            renames.extend(new_file.map(|(file, _)| (path.clone(), file.clone())));
        }
        Ok(renames)
    }

    fn compare_listing(&mut self, listing: &Listing) -> Result<Vec<Difference>> {
        let known_paths = BTreeSet::from_iter(self.database.list_paths()?);
        let mut paths = known_paths.clone();
        for file in listing.iter_notes() {
            match NotePath::try_from(file.as_path()) {
                Ok(path) => drop(paths.insert(path)),
                Err(error) => self.skip_file(file, &error),
            }
        }
        for (directory, error) in listing.iter_failures() {
            // Only root may list `lost+found`.
            let has_notes = known_paths
                .iter()
                .any(|path| path.as_path().starts_with(directory));
            if has_notes || !is_system_path(directory) {
                self.skip_file(directory, error);
            }
            self.unlisted_directories.push(directory.into());
        }
        paths.retain(|path| !listing.has_failed_ancestor(path.as_path()));
        let mut differences = Vec::new();
        for path in paths {
            match self.compare_file(&path, listing, known_paths.contains(&path)) {
                Ok(difference) => differences.extend(difference),
                Err(error) => self.skip_file(path.as_path(), &error),
            }
        }
        Ok(differences)
    }

    fn compare_file(
        &self,
        path: &NotePath,
        listing: &Listing,
        is_known: bool,
    ) -> Result<Option<Difference>> {
        let modified_ns = (listing.get_file_stamp(path.as_path())).map(|stamp| stamp.modified_ns);
        let state = self.database.load_file_state(path)?;
        if modified_ns.is_none() && state.content_hash.is_none() {
            return Ok(None);
        }
        // An unlisted note is read too, so that a link or a device file is an error and no deletion.
        let content = (self.directory.read_note(path)?).filter(|_| modified_ns.is_some());
        let (old_hash, new_hash) = (state.content_hash, hash_content(content.as_deref()));
        if old_hash == new_hash && state.modified_ns != modified_ns {
            let state = FileState {
                modified_ns,
                ..state
            };
            self.database.save_file_state(path, &state)?;
        }
        Ok((old_hash != new_hash).then(|| Difference {
            path: path.clone(),
            old_hash,
            new_hash,
            modified_ns,
            is_known,
        }))
    }

    fn record_difference(&self, difference: &Difference) -> Result<()> {
        let path = &difference.path;
        let content = match difference.new_hash {
            Some(_) => self.directory.read_note(path)?,
            None => None,
        };
        let is_unchanged = hash_content(content.as_deref()) == difference.new_hash;
        ensure!(is_unchanged, "it is being written");
        let state = self.database.load_file_state(path)?;
        let heads = self.database.load_heads(path)?;
        let current_state = FileState::from_heads(&heads, difference.modified_ns);
        if content.as_deref() == select_content(&heads) {
            // The file is a copy from another device, or a crash preceded the saving of its state.
            return self.database.save_file_state(path, &current_state);
        }
        if state.head_ids.is_empty()
            && select_content(&heads).is_some()
            && let Some(content_hash) = difference.new_hash
            && self.database.has_version(path, content_hash)?
        {
            // A new file is a copy of an earlier version. It reflects no head, so `update_files`
            // replaces it.
            let state = FileState {
                content_hash: Some(content_hash),
                modified_ns: difference.modified_ns,
                ..FileState::default()
            };
            return self.database.save_file_state(path, &state);
        }
        self.preserve_replaced_version(difference, &state, &heads)?;
        let restored_nonce = self
            .database
            .find_restored_nonce(path, difference.new_hash)?;
        let nonce = restored_nonce.unwrap_or(self.nonce);
        if (!difference.is_known || restored_nonce.is_some())
            && let Some(creation) =
                (self.database).find_creation(path, content.as_deref(), nonce)?
        {
            // The directory is a backup, whose original has sent this file.
            return (self.database).insert_local_change(&creation, difference.modified_ns);
        }
        // A file that appears where all heads are deletions replaces them.
        let is_recreated = state.head_ids.is_empty() && select_content(&heads).is_none();
        let parents = match is_recreated {
            true => current_state.head_ids,
            false => state.head_ids,
        };
        let mut change = Change {
            path: path.clone(),
            parents,
            content,
        };
        // A peer may have made the same change and then deleted the note, which must not delete this
        // file.
        if change.content.is_some() {
            change.parents.push(nonce);
        }
        (self.database).insert_local_change(&change, difference.modified_ns)
    }

    /// The database drops the content of a change's parents, which may be their last copy.
    fn preserve_replaced_version(
        &self,
        difference: &Difference,
        state: &FileState,
        heads: &[Head],
    ) -> Result<()> {
        let path = &difference.path;
        for head in heads
            .iter()
            .filter(|head| state.head_ids.contains(&head.id))
        {
            let Some(content) = &head.content else {
                continue;
            };
            let is_file_version = hash_content(Some(content)) == state.content_hash;
            if is_file_version && difference.is_older_than(state) {
                let copy_path = self.database.insert_conflict_copy(path, head)?;
                crate::print_diagnostic(format_args!(
                    "{:?} is an older version; the newer one is kept as {:?}",
                    path.as_str(),
                    copy_path.as_str()
                ));
            }
            self.directory.write_to_trash(path, content)?;
        }
        Ok(())
    }
}

fn check_deletion_count(missing_paths: &[NotePath], present_paths: &[NotePath]) -> Result<()> {
    let note_counts = count_by_directory(present_paths);
    // Subdirectories come first, so the message names the most specific one.
    for (directory, missing_count) in count_by_directory(missing_paths).into_iter().rev() {
        let note_count = note_counts[directory];
        if missing_count >= MASS_DELETION_COUNT
            || missing_count >= DIRECTORY_DELETION_COUNT && 2 * missing_count > note_count
        {
            bail!(
                "{missing_count} of {note_count} notes in {:?} are missing or empty ({} in total), \
                 so nothing was synced. If a disk is not mounted, mount it. Otherwise pass \
                 --restore-missing to get them back, or --confirm-deletions to delete them on \
                 every device",
                Path::new(".").join(directory),
                missing_paths.len(),
            );
        }
    }
    Ok(())
}

/// Counts each path in all of its ancestors.
fn count_by_directory(paths: &[NotePath]) -> BTreeMap<&Path, usize> {
    let mut counts = BTreeMap::new();
    for directory in (paths.iter()).flat_map(|path| path.as_path().ancestors().skip(1)) {
        *counts.entry(directory).or_default() += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// On a file system that ignores case, both names open the file and only one is listed. A hard
    /// link that is created after the listing behaves the same.
    #[test]
    fn records_rename_when_old_name_still_opens() {
        let root = tempfile::tempdir().unwrap();
        let [old_path, new_path] = ["todo.md", "Todo.md"].map(|name| root.path().join(name));
        fs::write(&old_path, "milk").unwrap();
        let mut notebook = Notebook::open(root.path()).unwrap();
        let differences = notebook.find_differences(Duration::ZERO).unwrap();
        notebook.record_differences(&differences);

        fs::rename(&old_path, &new_path).unwrap();
        let listing = notebook.directory.list_files().unwrap();
        fs::hard_link(&new_path, &old_path).unwrap();
        let differences = notebook.compare_listing(&listing).unwrap();
        notebook.record_differences(&differences);

        let paths = notebook.database.list_present_paths().unwrap();
        assert!(paths.iter().map(NotePath::as_str).eq(["Todo.md"]));
    }
}
