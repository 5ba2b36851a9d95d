//! What devices exchange: one version of one note.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sorrel_client::DeviceId;

/// Largest note. It leaves room for the rest of a change in one blob.
pub const MAX_NOTE_BYTES: usize = 8 << 20;
const MAX_PATH_BYTES: usize = 1024;
const MAX_NAME_BYTES: usize = 255;
const FORMAT_VERSION: u8 = 1;
/// Starts a nonce, which no hash does.
const NONCE_PREFIX: [u8; 16] = [0; 16];

/// The hash of an encoded change, so that equal changes from two devices are one.
pub type ChangeId = [u8; 32];

pub type ContentHash = [u8; 32];

pub fn hash_content(content: Option<&[u8]>) -> Option<ContentHash> {
    content.map(|content| blake3::hash(content).into())
}

/// Returns a parent that makes a change differ from an equal one that a peer has already replaced.
/// It is the same for one `device_id`, so a backup of a directory repeats the original's change ID.
pub fn generate_nonce(device_id: Option<DeviceId>) -> ChangeId {
    let suffix = device_id.map_or_else(rand::random, |id| id.0);
    let mut nonce = ChangeId::default();
    nonce.copy_from_slice(&[NONCE_PREFIX, suffix].concat());
    nonce
}

pub fn is_nonce(id: &ChangeId) -> bool {
    id.starts_with(&NONCE_PREFIX)
}

/// A change, and the earlier versions of its note that its sender knows to be replaced. With those,
/// a device that lacks the changes in between sees no conflict.
pub struct Blob {
    pub change: Change,
    /// They follow the change, and are not part of its ID.
    pub replaced_ids: Vec<ChangeId>,
}

impl Blob {
    pub fn encode(change: &Change, replaced_ids: &[ChangeId]) -> Result<Vec<u8>> {
        Ok([change.encode()?, replaced_ids.concat()].concat())
    }

    pub fn decode(data: &[u8]) -> Result<Self> {
        let (change, trailer) = Change::decode_prefix(data)?;
        let replaced_ids = trailer.as_chunks().0.to_vec();
        Ok(Self {
            change,
            replaced_ids,
        })
    }
}

/// A version of a note. Versions that no other version names as a parent are the note's heads, and
/// several heads are a conflict. The heads do not depend on the order of arrival.
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub path: NotePath,
    /// The heads that the author's file reflected before this change, and possibly a
    /// [nonce](generate_nonce).
    pub parents: Vec<ChangeId>,
    /// `None` deletes the note.
    #[serde(with = "serde_bytes")]
    pub content: Option<Vec<u8>>,
}

impl Change {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&(FORMAT_VERSION, self))?)
    }

    pub fn compute_id(&self) -> Result<ChangeId> {
        Ok(blake3::hash(&self.encode()?).into())
    }

    pub fn decode(data: &[u8]) -> Result<Self> {
        Ok(Self::decode_prefix(data)?.0)
    }

    /// Returns the change at the start of `data`, and the remaining bytes.
    fn decode_prefix(data: &[u8]) -> Result<(Self, &[u8])> {
        let Some((&FORMAT_VERSION, body)) = data.split_first() else {
            anyhow::bail!("the blob is not a change with format version={FORMAT_VERSION}");
        };
        let (change, trailer) =
            postcard::take_from_bytes::<Self>(body).context("malformed change or path")?;
        let note_bytes = change.content.as_ref().map_or(0, Vec::len);
        ensure!(
            note_bytes <= MAX_NOTE_BYTES,
            "note_bytes={note_bytes} exceeds {MAX_NOTE_BYTES}"
        );
        Ok((change, trailer))
    }
}

/// A relative path with `/` separators and no hidden component, which also excludes `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NotePath(String);

impl NotePath {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn as_path(&self) -> &Path {
        Path::new(&self.0)
    }

    /// Returns where the losing version `id` is kept. Every device computes the same path.
    pub fn build_conflict_path(&self, id: ChangeId) -> Self {
        let label = Self::from_conflict_id(id);
        let (directory, name) = self
            .0
            .split_at(self.0.rfind('/').map_or(0, |index| index + 1));
        let (stem, extension) = name.split_at(name.rfind('.').unwrap_or(name.len()));
        let suffix = format!(".{}{extension}", label.0);
        let max_name_bytes = MAX_NAME_BYTES.min(MAX_PATH_BYTES - directory.len());
        let stem = &stem[..stem.floor_char_boundary(max_name_bytes.saturating_sub(suffix.len()))];
        Self::try_from(format!("{directory}{stem}{suffix}")).unwrap_or(label)
    }

    /// Returns the path of a conflict copy for which no character of the name fits. Release 0.4.0 has used it unless all did.
    pub fn from_conflict_id(id: ChangeId) -> Self {
        Self(format!(
            "conflict-{}",
            &blake3::Hash::from_bytes(id).to_hex()[..12]
        ))
    }
}

impl TryFrom<&Path> for NotePath {
    type Error = anyhow::Error;

    fn try_from(path: &Path) -> Result<Self> {
        (path.to_str().context("the path is not UTF-8")?.to_owned()).try_into()
    }
}

impl TryFrom<String> for NotePath {
    type Error = anyhow::Error;

    fn try_from(path: String) -> Result<Self> {
        ensure!(
            path.len() <= MAX_PATH_BYTES,
            "the path exceeds {MAX_PATH_BYTES} bytes"
        );
        ensure!(
            !path.contains(char::is_control),
            "the path contains a control character"
        );
        let is_valid =
            |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
        ensure!(
            path.split('/').all(is_valid),
            "a path component is empty, hidden or too long"
        );
        Ok(Self(path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_valid_conflict_paths() {
        for (path, expected) in [
            ("a/todo.md", "a/todo.conflict-000000000000.md"),
            ("v1.2/todo", "v1.2/todo.conflict-000000000000"),
            (
                &format!("a/{}.md", "é".repeat(126)),
                &format!("a/{}.conflict-000000000000.md", "é".repeat(115)),
            ),
            (&format!("x.{}", "y".repeat(250)), "conflict-000000000000"),
        ] {
            let path = NotePath::try_from(path.to_owned()).unwrap();
            assert_eq!(path.build_conflict_path([0; 32]).as_str(), expected);
        }
    }
}
