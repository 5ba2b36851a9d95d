//! Ed25519 signatures over 32-byte digests.
//!
//! Callers compute the digest with [`derive_bytes`](crate::keys::derive_bytes) under a label of
//! their own, so a signature for one purpose is invalid for every other.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

crate::define_opaque_bytes! {
    /// An Ed25519 public key.
    #[derive(Copy)]
    pub struct VerifyingKey(32);
}

/// An Ed25519 signature, as its two halves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// An Ed25519 private key.
pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Derives the key from a secret random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("Ed25519 seeds have 32 bytes"))
    }

    /// Returns the public key.
    pub fn get_verifying_key(&self) -> VerifyingKey {
        let bytes = self.0.public_key().as_ref();
        VerifyingKey(bytes.try_into().expect("Ed25519 public keys have 32 bytes"))
    }

    /// Signs `digest`.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        let signature = self.0.sign(digest);
        let halves = signature.as_ref().as_chunks().0;
        Signature(halves.try_into().expect("Ed25519 signatures have 64 bytes"))
    }
}

impl VerifyingKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    #[must_use]
    pub fn verify(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(digest, signature.0.as_flattened())
            .is_ok()
    }
}
