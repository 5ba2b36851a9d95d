//! Keys for the store's files, all derived from the node's storage key.

use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES};
use sorrel_wire::define_opaque_bytes;
use sorrel_wire::keys::derive_bytes;

define_opaque_bytes! {
    /// Encrypts one node's files. It is a node credential, kept outside the data directory.
    #[derive(zeroize::ZeroizeOnDrop)]
    pub struct StorageKey(32);
}

/// Bytes that [`seal_envelope`] adds: a nonce in front and a tag behind.
pub(super) const ENVELOPE_BYTES: usize = NONCE_BYTES + TAG_BYTES;

impl StorageKey {
    pub(super) fn derive_key(&self, label: &str, context: &[u8]) -> AeadKey {
        AeadKey::new(&derive_bytes(label, &[&self.0, context]))
    }

    /// Returns a public value that tells a wrong key from a damaged file.
    pub(super) fn derive_fingerprint(&self) -> [u8; 16] {
        derive_bytes("store fingerprint", &[&self.0])
    }
}

/// Encrypts the plaintext in `envelope`, which has room for a nonce before it and a tag after it.
pub(super) fn seal_envelope(
    key: &AeadKey,
    nonce: Nonce,
    associated_data: &[u8],
    envelope: &mut [u8],
) {
    envelope[..NONCE_BYTES].copy_from_slice(&nonce);
    key.seal(nonce, associated_data, &mut envelope[NONCE_BYTES..]);
}

/// Decrypts the output of [`seal_envelope`] in place. `None` means that it is damaged.
pub(super) fn open_envelope<'a>(
    key: &AeadKey,
    associated_data: &[u8],
    envelope: &'a mut [u8],
) -> Option<&'a mut [u8]> {
    let (nonce, ciphertext) = envelope.split_first_chunk_mut()?;
    key.open(*nonce, associated_data, ciphertext).ok()
}
