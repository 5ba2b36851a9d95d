//! Self-certifying mailbox keys and the identifiers derived from them.
//!
//! `write_key = H(write_secret, reader_key)` or `H(read_key)`, `mailbox_id = H(write_key)` and
//! `cell_id = H(mailbox_id, release_key)`, so a node authorizes a request by hashing, and stores
//! no key.

use serde::{Deserialize, Serialize};

use crate::signature::{Signature, VerifyingKey};

/// Defines a fixed-length byte string whose `Debug` output is redacted.
#[macro_export]
macro_rules! define_opaque_bytes {
    ($(#[$attribute:meta])* $visibility:vis struct $name:ident($length:expr);) => {
        $(#[$attribute])*
        #[derive(Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
        $visibility struct $name(#[serde(with = "sorrel_wire::byte_array")] pub [u8; $length]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                $crate::byte_array::compare_arrays(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    };
}

define_opaque_bytes! {
    /// Authorizes `subscribe` and `ack` in a mailbox whose owner has chosen its write key.
    #[derive(zeroize::ZeroizeOnDrop)]
    pub struct ReadKey(32);
}

define_opaque_bytes! {
    /// Authorizes every [write operation](crate::mailbox::WriteOperation) on one mailbox or slot.
    #[derive(zeroize::ZeroizeOnDrop)]
    pub struct WriteKey(32);
}

define_opaque_bytes! {
    /// Authorizes the removal of one cell.
    #[derive(Copy)]
    pub struct ReleaseKey(16);
}

define_opaque_bytes! {
    /// Names a mailbox. Uniformly distributed. Nodes store it under a keyed hash, of the same type.
    #[derive(Copy)]
    pub struct MailboxId(16);
}

define_opaque_bytes! {
    /// Names a cell within its mailbox. Chosen by the writer, so not trusted to be uniform.
    #[derive(Copy)]
    pub struct CellId(16);
}

define_opaque_bytes! {
    /// With the owner's public key, determines the write key of a mailbox that others derive.
    #[derive(zeroize::ZeroizeOnDrop)]
    pub struct WriteSecret(32);
}

define_opaque_bytes! {
    /// Identifies a state of a mailbox's reader. It is pseudorandom, and only that reader can
    /// interpret it.
    #[derive(Copy)]
    pub struct ReaderToken(16);
}

/// Authorizes `subscribe` and `ack`. Only the mailbox's owner can produce it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadAuthorization {
    /// The preimage of the write key.
    Key(ReadKey),
    /// A signature by the key that the write key commits to.
    Proof(ReadProof),
    /// Like `Key`, for a mailbox that version 1 of the protocol has filled. It is stored under its
    /// plain ID, where no later write can reach it.
    Version1Key(ReadKey),
    /// Like `Proof`, for an *ordered* subscription, which must seal. It pushes the cells after the
    /// position by ascending [`WriteKey::rank_cell`], and needs no acks. So a reader that may not ack
    /// continues after the last cell that it has stored, and misses none that is ever confirmed.
    OrderedProof(ReadProof, ReadPosition),
}

/// Where an [ordered subscription](ReadAuthorization::OrderedProof) starts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPosition {
    /// The last cell that an earlier one has pushed.
    pub after: Option<CellId>,
}

/// Proves the ownership of a mailbox that was derived from a [`WriteSecret`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadProof {
    /// Differs per mailbox.
    pub write_secret: WriteSecret,
    /// The owner's public key, blinded so that it differs per mailbox.
    pub reader_key: VerifyingKey,
    /// The signature of [`WriteSecret::derive_proof_digest`] by `reader_key`.
    pub signature: Signature,
}

impl ReadAuthorization {
    /// Derives the write key of the mailbox that this names. It does not check the authorization.
    pub fn derive_write_key(&self) -> WriteKey {
        match self {
            Self::Key(read_key) | Self::Version1Key(read_key) => read_key.derive_write_key(),
            Self::Proof(proof) | Self::OrderedProof(proof, _) => {
                proof.write_secret.derive_write_key(&proof.reader_key)
            }
        }
    }

    /// Returns the start of an ordered subscription, and `None` for any other.
    pub fn get_position(&self) -> Option<ReadPosition> {
        match self {
            Self::OrderedProof(_, position) => Some(*position),
            _ => None,
        }
    }

    /// Returns whether this authorizes reading the mailbox of [`Self::derive_write_key`].
    #[must_use]
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Key(_) | Self::Version1Key(_) => true,
            Self::Proof(proof) | Self::OrderedProof(proof, _) => {
                let digest = proof.write_secret.derive_proof_digest();
                proof.reader_key.verify(&digest, &proof.signature)
            }
        }
    }
}

impl WriteSecret {
    /// Derives the write key of the mailbox that the owner of `reader_key` reads.
    pub fn derive_write_key(&self, reader_key: &VerifyingKey) -> WriteKey {
        WriteKey(derive_bytes("derived write key", &[&self.0, &reader_key.0]))
    }

    /// Derives the digest that a [`ReadProof`] signs.
    pub fn derive_proof_digest(&self) -> [u8; 32] {
        derive_bytes("read proof", &[&self.0])
    }
}

impl ReadKey {
    /// Derives the write key of the same mailbox.
    pub fn derive_write_key(&self) -> WriteKey {
        WriteKey(derive_bytes("write key", &[&self.0]))
    }
}

impl WriteKey {
    /// Derives the ID of the mailbox that this key writes to.
    pub fn derive_mailbox_id(&self) -> MailboxId {
        MailboxId(derive_bytes("mailbox id", &[&self.0]))
    }

    /// Derives the ID of the slot that this key claims and reads. No key names it as a mailbox.
    pub fn derive_slot_id(&self) -> MailboxId {
        MailboxId(derive_bytes("slot id", &[&self.0]))
    }

    /// Returns the sort key of `cell_id` in an ordered subscription: priority first, then the ID.
    pub fn rank_cell(&self, cell_id: CellId) -> (bool, CellId) {
        (!self.has_priority(&cell_id), cell_id)
    }

    /// Returns whether a subscription pushes `cell_id` before the cells for which this is false.
    ///
    /// A writer selects the class by its choice of release key. A node never stores the write key,
    /// so its disk does not show the class.
    pub fn has_priority(&self, cell_id: &CellId) -> bool {
        derive_bytes::<1>("cell priority", &[&self.0, &cell_id.0])[0] & 1 == 1
    }
}

impl ReleaseKey {
    /// Derives the ID of the cell that this key removes from `mailbox_id`.
    pub fn derive_cell_id(&self, mailbox_id: &MailboxId) -> CellId {
        CellId(derive_bytes("cell id", &[&mailbox_id.0, &self.0]))
    }
}

/// Hashes `parts` under `label` with keyed BLAKE3.
///
/// The BLAKE3 key is `"sorrel1 " || label`, padded with zeros, so `label` has at most 24 bytes.
/// Parts are concatenated: under one label, only the last part may vary in length.
pub fn derive_bytes<const LENGTH: usize>(label: &str, parts: &[&[u8]]) -> [u8; LENGTH] {
    const PREFIX: &[u8] = b"sorrel1 ";
    const SHORT_INPUT_BYTES: usize = 2 * blake3::BLOCK_LEN;
    let mut key = [0; blake3::KEY_LEN];
    key[..PREFIX.len()].copy_from_slice(PREFIX);
    key[PREFIX.len()..][..label.len()].copy_from_slice(label.as_bytes());
    let hash = if let [part] = parts {
        blake3::keyed_hash(&key, part)
    } else if parts.iter().map(|part| part.len()).sum::<usize>() <= SHORT_INPUT_BYTES {
        // A `Hasher` takes longer to set up than such an input takes to hash.
        let (mut input, mut length) = ([0; SHORT_INPUT_BYTES], 0);
        for part in parts {
            input[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        blake3::keyed_hash(&key, &input[..length])
    } else {
        let mut hasher = blake3::Hasher::new_keyed(&key);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize()
    };
    *hash.as_bytes().first_chunk().expect("LENGTH is at most 32")
}
