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
    Aes256Gcm, Ed25519Key, apply_aes_ctr, compute_hmac_sha256, verify_ed25519,
};
pub use backend::{Aes256GcmSiv, X25519Key, decrypt_aes_block, encrypt_aes_block};
