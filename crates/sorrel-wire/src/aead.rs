//! AES-256-GCM with caller-supplied nonces.
//!
//! No nonce comes from a counter: a counter repeats after a restore from backup, and two
//! coordinators may answer under one channel key. Nor is a generator's output enough, which repeats
//! in a snapshot of a process that is resumed twice: see [`derive_nonce`].

use crate::keys::derive_bytes;
use crate::primitives::Aes256Gcm;

/// Length of a nonce.
pub const NONCE_BYTES: usize = 12;

/// Length of an authentication tag.
pub const TAG_BYTES: usize = 16;

/// A random nonce.
pub type Nonce = [u8; NONCE_BYTES];

/// Returns the nonce for one encryption. Even if the secret `random_bytes` repeat, it repeats only
/// together with the ciphertext.
pub fn derive_nonce(random_bytes: Nonce, associated_data: &[u8], plaintext: &[u8]) -> Nonce {
    let data_length = (associated_data.len() as u64).to_le_bytes();
    derive_bytes(
        "nonce",
        &[&random_bytes, &data_length, associated_data, plaintext],
    )
}

/// A ciphertext that was modified or sealed under another key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("ciphertext failed authentication")]
pub struct AuthenticationError;

/// An expanded AES-256-GCM key.
pub struct AeadKey(Aes256Gcm);

impl AeadKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 32]) -> Self {
        Self(Aes256Gcm::new(key))
    }

    /// Encrypts `buffer` in place, except its last [`TAG_BYTES`], which receive the tag.
    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) {
        self.0.seal(nonce, associated_data, buffer);
    }

    /// Writes the ciphertext and the tag of `plaintext` to `output`, which is [`TAG_BYTES`] longer.
    pub fn seal_into(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        plaintext: &[u8],
        output: &mut [u8],
    ) {
        self.0.seal_into(nonce, associated_data, plaintext, output);
    }

    /// Decrypts the output of [`Self::seal`] in place and returns the plaintext.
    pub fn open<'buffer>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'buffer mut [u8],
    ) -> Result<&'buffer mut [u8], AuthenticationError> {
        (self.0.open(nonce, associated_data, buffer)).ok_or(AuthenticationError)
    }
}
