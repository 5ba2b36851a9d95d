//! AES-256-GCM with caller-supplied nonces.
//!
//! No nonce comes from a counter: a counter repeats after a restore from backup, and two
//! coordinators may answer under one channel key. Nor is a generator's output enough, which repeats
//! in a snapshot of a process that is resumed twice: see [`derive_nonce`].

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce as LibraryNonce, UnboundKey};

use crate::keys::derive_bytes;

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
pub struct AeadKey(LessSafeKey);

impl AeadKey {
    /// Expands `key`.
    pub fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("AES-256 keys have 32 bytes");
        Self(LessSafeKey::new(key))
    }

    /// Encrypts `buffer` in place, except its last [`TAG_BYTES`], which receive the tag.
    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) {
        let (plaintext, tag_output) = buffer.split_at_mut(buffer.len() - TAG_BYTES);
        let nonce = LibraryNonce::assume_unique_for_key(nonce);
        let tag = self
            .0
            .seal_in_place_separate_tag(nonce, Aad::from(associated_data), plaintext)
            .expect("plaintext is below the AES-GCM length limit");
        tag_output.copy_from_slice(tag.as_ref());
    }

    /// Writes the ciphertext and the tag of `plaintext` to `output`, which is [`TAG_BYTES`] longer.
    pub fn seal_into(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        plaintext: &[u8],
        output: &mut [u8],
    ) {
        let (ciphertext, tag) = output.split_at_mut(plaintext.len());
        let nonce = LibraryNonce::assume_unique_for_key(nonce);
        self.0
            .seal_out_of_place_scatter(
                nonce,
                Aad::from(associated_data),
                plaintext,
                ciphertext,
                &[],
                tag,
            )
            .expect("output is TAG_BYTES longer than plaintext");
    }

    /// Decrypts the output of [`Self::seal`] in place and returns the plaintext.
    pub fn open<'buffer>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        buffer: &'buffer mut [u8],
    ) -> Result<&'buffer mut [u8], AuthenticationError> {
        let nonce = LibraryNonce::assume_unique_for_key(nonce);
        self.0
            .open_in_place(nonce, Aad::from(associated_data), buffer)
            .map_err(|_| AuthenticationError)
    }
}
