//! Encryption of stored values under a key that the app supplies.

use std::fmt;

use sorrel_sync::StorageError;
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, TAG_BYTES, derive_nonce};
use zeroize::Zeroizing;

/// A 256-bit key that encrypts a device's storage.
///
/// It must be uniformly random, not a password. Keep it in the platform's key store.
#[derive(Clone)]
pub struct StorageKey(Zeroizing<[u8; 32]>);

impl StorageKey {
    /// Wraps `key`.
    pub fn new(key: [u8; 32]) -> Self {
        Self(Zeroizing::new(key))
    }
}

impl fmt::Debug for StorageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StorageKey(redacted)")
    }
}

/// Seals each value as `nonce || ciphertext || tag`. The entry's key is the associated data, so a
/// value that was moved to another entry does not open.
pub(super) struct ValueCipher(AeadKey);

impl ValueCipher {
    /// `salt` is random per database, so that databases with one `storage_key` share no AES key.
    pub(super) fn new(storage_key: &StorageKey, salt: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("sorrel v1 device storage key");
        hasher.update(&*storage_key.0).update(salt);
        let value_key = Zeroizing::new(<[u8; 32]>::from(hasher.finalize()));
        Self(AeadKey::new(&value_key))
    }

    pub(super) fn seal_value(&self, key: &[u8], value: &[u8]) -> Vec<u8> {
        let nonce = derive_nonce(rand::random(), key, value);
        let mut sealed = [&nonce, value, &[0; TAG_BYTES]].concat();
        self.0.seal(nonce, key, &mut sealed[NONCE_BYTES..]);
        sealed
    }

    pub(super) fn open_value(
        &self,
        key: &[u8],
        mut sealed: Vec<u8>,
    ) -> Result<bytes::Bytes, StorageError> {
        let value_bytes = sealed
            .split_first_chunk_mut()
            .and_then(|(nonce, body)| self.0.open(*nonce, key, body).ok())
            .map(|value| value.len())
            .ok_or_else(|| StorageError::Corrupt("a stored value failed authentication".into()))?;
        Ok(bytes::Bytes::from(sealed).slice(NONCE_BYTES..NONCE_BYTES + value_bytes))
    }
}
