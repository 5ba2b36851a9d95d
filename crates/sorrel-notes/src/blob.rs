//! What devices exchange. `docs/example-app.md` explains why each version is in some blob for good.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use crate::change::{self, Change, ChangeId, ContentHash, NotePath};

/// The blobs of releases up to 0.3.0 start with the version of their change instead.
const FORMAT_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
pub enum Blob {
    Change {
        change: Change,
        /// Earlier versions of its note. With those, a device that lacks the changes in between sees no conflict.
        replaced_ids: Vec<ChangeId>,
    },
    /// Takes the place of the blobs of replaced changes. It is never deleted.
    Summary(Vec<NoteSummary>),
}

/// What remains of some earlier versions of one note.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoteSummary {
    pub path: NotePath,
    pub replaced_ids: Vec<ChangeId>,
    /// They identify a file as a copy of an earlier version.
    pub content_hashes: Vec<ContentHash>,
}

impl Blob {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&(FORMAT_VERSION, self))?)
    }

    pub fn decode(data: &[u8]) -> Result<Self> {
        let blob = match data.split_first() {
            Some((&FORMAT_VERSION, body)) => {
                postcard::from_bytes(body).context("malformed blob")?
            }
            Some((&change::FORMAT_VERSION, _)) => {
                let (change, trailer) = Change::decode_prefix(data)?;
                let replaced_ids = trailer.as_chunks().0.to_vec();
                Self::Change {
                    change,
                    replaced_ids,
                }
            }
            _ => bail!("the blob does not have format version={FORMAT_VERSION}"),
        };
        if let Self::Change { change, .. } = &blob {
            change.check_size()?;
        }
        Ok(blob)
    }

    /// Returns whether `data` is from a release that retains its blobs.
    pub fn is_retained(data: &[u8]) -> bool {
        data.first() == Some(&FORMAT_VERSION)
    }
}
