//! The cryptographic primitives that come from AWS-LC, or in WebAssembly from Rust libraries.
//!
//! AWS-LC is faster, and needs a C library that `wasm32-unknown-unknown` lacks. Both backends have the
//! same interface. Members of one group use either, so they must also accept exactly the same inputs.

#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(any(test, target_family = "wasm"))]
mod portable;
#[cfg(test)]
mod tests;

#[cfg(not(target_family = "wasm"))]
use native as backend;
#[cfg(target_family = "wasm")]
use portable as backend;

pub(crate) use backend::{
    Aes256Gcm, Aes256GcmSiv, Ed25519Key, apply_aes_ctr, compute_hmac_sha256, verify_ed25519,
};
pub use backend::{X25519Key, decrypt_aes_block, encrypt_aes_block};

use crate::aead::{Nonce, TAG_BYTES};

/// An authentication tag.
pub type Tag = [u8; TAG_BYTES];

/// A backend's authenticated cipher. Callers use it through a [`CipherKey`](crate::aead::CipherKey).
pub trait Cipher {
    /// Expands `key`.
    fn new(key: &[u8; 32]) -> Self;

    /// Encrypts `data` in place. Returns `None` above the algorithm's length limit.
    fn encrypt(&self, nonce: Nonce, associated_data: &[u8], data: &mut [u8]) -> Option<Tag>;

    /// Decrypts the ciphertext before the tag at the end of `buffer`, and returns whether it is authentic.
    fn decrypt(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> bool;
}
