//! Ed25519 signatures over 32-byte digests.
//!
//! Callers compute the digest with [`derive_bytes`](crate::keys::derive_bytes) under a label of
//! their own, so a signature for one purpose is invalid for every other.

use serde::{Deserialize, Serialize};

use crate::primitives::{Ed25519Key, verify_ed25519};

crate::define_opaque_bytes! {
    /// An Ed25519 public key.
    #[derive(Copy)]
    pub struct VerifyingKey(32);
}

/// An Ed25519 signature, as its two halves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// An Ed25519 private key.
pub struct SigningKey(Ed25519Key);

impl SigningKey {
    /// Derives the key from a secret random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519Key::from_seed(seed))
    }

    /// Returns the public key.
    pub fn get_verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.get_public_key())
    }

    /// Signs `digest`.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        Signature(self.0.sign(digest))
    }
}

impl VerifyingKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    #[must_use]
    pub fn verify(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        is_canonical_point(&self.0) && verify_ed25519(&self.0, digest, &signature.0)
    }
}

/// Applies the two checks of RFC 8032, section 5.1.3, that only some libraries make: `y` is below
/// `p = 2^255 - 19`, and the sign bit is clear if `x` is zero, which it is for `y = 1` and `y = p - 1`.
pub(crate) fn is_canonical_point(&[low_byte, ref middle @ .., high_byte]: &[u8; 32]) -> bool {
    let is_negative = high_byte & 0x80 != 0;
    if *middle == [0xff; 30] && high_byte & 0x7f == 0x7f {
        return low_byte < 0xec || low_byte == 0xec && !is_negative;
    }
    !(low_byte == 1 && *middle == [0; 30] && high_byte == 0x80)
}
