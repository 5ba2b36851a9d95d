//! Records: the signed, hash-chained entries of a device's stream. Each carries one blob.

use std::fmt;
use std::str::FromStr;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::signature::{Signature, VerifyingKey};
use sorrel_wire::{codec, define_opaque_bytes};

use crate::base::identity::{DeviceId, Identity, ParseError, parse_hexadecimal};

/// Largest blob.
pub const MAX_BLOB_BYTES: usize = 16 * 1024 * 1024;

/// Largest sequence number that a peer may name. It keeps arithmetic on them from overflowing.
pub(crate) const MAX_SEQ: u64 = 1 << 48;

/// The bits of a signed length that are not its [`RecordKind`].
const LENGTH_BITS: u32 = MAX_BLOB_BYTES.ilog2() + 1;

/// The bytes of a signature that identify a record among those with its author and number.
pub(crate) const SIGNATURE_PREFIX_BYTES: usize = 8;

define_opaque_bytes! {
    /// Covers a record and, through its parent's hash, all its predecessors.
    #[derive(Copy, Default)]
    pub struct RecordHash(32);
}

/// A point in a stream. The default is the start, before the first record.
///
/// The sequence number alone is ambiguous: a device restored from a backup reuses numbers.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Counts the author's blobs from 1.
    pub seq: u64,
    /// The hash of that record.
    pub hash: RecordHash,
}

/// Identifies a record, and thus its blob, within a group. Its text has 112 hexadecimal digits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId {
    /// The device that wrote it.
    pub author: DeviceId,
    /// Its position in that device's stream.
    pub position: Position,
}

/// Identifies a blob that was sent from this storage.
///
/// A copy of a device continues under a new ID, whose numbers start at 1 again.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The ID that this device had when the blob was queued.
    pub sender: DeviceId,
    /// Counts that sender's blobs from 1.
    pub seq: u64,
}

/// Salted hash of a blob. It replaces the blob in a pruned record, so the chain stays verifiable.
pub(crate) type PayloadHash = [u8; 32];

/// Travels with a blob and is pruned with it, so that [`PayloadHash`] cannot confirm a guess.
pub(crate) type PayloadSalt = [u8; 16];

/// What a record carries. Releases before 0.4.0 have signed only ordinary blobs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Ordinary = 0,
    /// A blob that no device prunes until it is deleted.
    Retained = 1,
    /// A list of records whose blobs every member erases.
    Deletion = 2,
}

/// A record without its blob.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecordHeader {
    pub author: DeviceId,
    pub parent: Position,
    /// See [`RecordKind::encode_with_length`].
    #[serde(rename = "payload_bytes")]
    pub kind_and_length: u32,
    /// The author's signature of the other fields and the payload hash, so any peer can forward the
    /// record. The record hash covers it, so a valid successor authenticates it too.
    pub signature: Signature,
}

impl fmt::Display for RecordId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Position { seq, hash } = self.position;
        let bytes = [&self.author.0[..], &seq.to_be_bytes(), &hash.0].concat();
        formatter.write_str(&HEXLOWER.encode(&bytes))
    }
}

impl FromStr for RecordId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let bytes: [u8; 56] = parse_hexadecimal(text)?;
            let (author, position) = bytes.split_first_chunk()?;
            let position = Position {
                seq: u64::from_be_bytes(*position.first_chunk()?),
                hash: RecordHash(*position.last_chunk()?),
            };
            let author = DeviceId(*author);
            Some(Self { author, position })
        };
        parse().ok_or(ParseError::RecordId)
    }
}

impl From<RecordId> for BlobId {
    fn from(id: RecordId) -> Self {
        let (sender, seq) = (id.author, id.position.seq);
        Self { sender, seq }
    }
}

impl RecordId {
    pub(crate) fn is_within_limits(&self) -> bool {
        (1..=MAX_SEQ).contains(&self.position.seq)
    }
}

impl RecordKind {
    pub fn encode_with_length(self, payload_bytes: usize) -> u32 {
        (self as u32) << LENGTH_BITS | payload_bytes as u32
    }
}

impl RecordHeader {
    pub fn get_payload_bytes(&self) -> usize {
        self.kind_and_length as usize % (1 << LENGTH_BITS)
    }

    pub fn get_kind(&self) -> RecordKind {
        match self.kind_and_length >> LENGTH_BITS {
            0 => RecordKind::Ordinary,
            1 => RecordKind::Retained,
            _ => RecordKind::Deletion,
        }
    }

    pub fn get_signature_prefix(&self) -> [u8; SIGNATURE_PREFIX_BYTES] {
        std::array::from_fn(|index| self.signature.0[0][index])
    }

    /// Signs the record that follows `parent` in the stream of `identity`.
    pub fn sign(
        identity: &Identity,
        parent: Position,
        kind_and_length: u32,
        payload_hash: &PayloadHash,
    ) -> Self {
        let author = identity.device_id;
        let digest = compute_signed_digest(author, parent, kind_and_length, payload_hash);
        Self {
            author,
            parent,
            kind_and_length,
            signature: identity.signing_key.sign(&digest),
        }
    }

    pub fn compute_id(&self, payload_hash: &PayloadHash) -> RecordId {
        let fields = codec::encode(&(self, payload_hash));
        let position = Position {
            seq: self.parent.seq + 1,
            hash: RecordHash(derive_bytes("record", &[&fields])),
        };
        RecordId {
            author: self.author,
            position,
        }
    }

    pub fn is_within_limits(&self) -> bool {
        self.kind_and_length >> LENGTH_BITS <= RecordKind::Deletion as u32
            && self.get_payload_bytes() <= MAX_BLOB_BYTES
            && self.parent.seq < MAX_SEQ
            && (self.parent.seq > 0 || self.parent == Position::default())
    }

    pub fn verify(&self, payload_hash: &PayloadHash, author_key: &VerifyingKey) -> bool {
        let digest =
            compute_signed_digest(self.author, self.parent, self.kind_and_length, payload_hash);
        author_key.verify(&digest, &self.signature)
    }
}

/// Returns a secret that depends on all its arguments.
pub(crate) fn derive_payload_salt(
    author: &Identity,
    parent: Position,
    payload: &[u8],
) -> PayloadSalt {
    let key = author.derive_secret("payload salt key", &parent.hash.0);
    derive_bytes("payload salt", &[&key.0, payload])
}

pub(crate) fn compute_payload_hash(salt: &PayloadSalt, payload: &[u8]) -> PayloadHash {
    derive_bytes("payload", &[salt, payload])
}

fn compute_signed_digest(
    author: DeviceId,
    parent: Position,
    kind_and_length: u32,
    payload_hash: &PayloadHash,
) -> [u8; 32] {
    let fields = codec::encode(&(author, parent, kind_and_length, payload_hash));
    derive_bytes("signed record", &[&fields])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::identity::tests::create_identity;

    #[test]
    fn repeats_payload_hash_only_for_same_author_and_parent() {
        let compute_hash = |seed, parent_byte| {
            let parent = Position {
                seq: 1,
                hash: RecordHash([parent_byte; 32]),
            };
            compute_payload_hash(
                &derive_payload_salt(&create_identity(seed), parent, b"1234"),
                b"1234",
            )
        };
        assert_eq!(compute_hash(1, 1), compute_hash(1, 1));
        assert_ne!(compute_hash(1, 1), compute_hash(1, 2));
        assert_ne!(compute_hash(1, 1), compute_hash(2, 1));
    }
}
