//! The primitives of the RustCrypto and dalek libraries.

use aes_gcm::aead::consts::{U12, U16, U32};
use aes_gcm::aes::Aes256;
use aes_gcm::aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyIvInit, StreamCipher};
use aes_gcm::{AeadInOut, KeyInit};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use x25519_dalek::{PublicKey, StaticSecret};
use zeroize::Zeroizing;

use super::{Cipher, Tag};
use crate::aead::Nonce;

pub type Aes256Gcm = LibraryCipher<aes_gcm::Aes256Gcm>;
pub type Aes256GcmSiv = LibraryCipher<aes_gcm_siv::Aes256GcmSiv>;

pub struct LibraryCipher<Algorithm>(Algorithm);

pub(crate) struct Ed25519Key(SigningKey);

/// An X25519 private key.
pub struct X25519Key(StaticSecret);

impl<Algorithm> Cipher for LibraryCipher<Algorithm>
where
    Algorithm: KeyInit<KeySize = U32> + AeadInOut<NonceSize = U12, TagSize = U16>,
{
    fn new(key: &[u8; 32]) -> Self {
        Self(Algorithm::new(key.into()))
    }

    fn encrypt(&self, nonce: Nonce, associated_data: &[u8], data: &mut [u8]) -> Option<Tag> {
        let tag = (self.0).encrypt_inout_detached(&nonce.into(), associated_data, data.into());
        tag.ok().map(Into::into)
    }

    fn decrypt(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> bool {
        buffer
            .split_last_chunk_mut()
            .is_some_and(|(data, tag): (_, &mut Tag)| {
                (self.0)
                    .decrypt_inout_detached(
                        &nonce.into(),
                        associated_data,
                        data.into(),
                        &(*tag).into(),
                    )
                    .is_ok()
            })
    }
}

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [[u8; 32]; 2] {
        let signature = self.0.sign(message);
        [*signature.r_bytes(), *signature.s_bytes()]
    }
}

impl X25519Key {
    /// Clamps `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self((*secret).into())
    }

    /// Computes the public key.
    pub fn compute_public_key(&self) -> [u8; 32] {
        PublicKey::from(&self.0).to_bytes()
    }

    /// Returns the shared secret, or `None` if `public_key` is a low-order point.
    pub fn agree(&self, public_key: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
        let secret = self.0.diffie_hellman(&(*public_key).into());
        (secret.was_contributory()).then(|| Zeroizing::new(secret.to_bytes()))
    }
}

/// Like AWS-LC, it uses the equation without the cofactor, and accepts points of small order.
pub(crate) fn verify_ed25519(
    public_key: &[u8; 32],
    message: &[u8],
    &[commitment, response]: &[[u8; 32]; 2],
) -> bool {
    let signature = Signature::from_components(commitment, response);
    VerifyingKey::from_bytes(public_key).is_ok_and(|key| key.verify(message, &signature).is_ok())
}

pub(crate) fn compute_hmac_sha256(key: &[u8], parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    let mut context = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts any key length");
    parts.iter().for_each(|part| context.update(part));
    Zeroizing::new(context.finalize().into_bytes().into())
}

pub(crate) fn apply_aes_ctr(key: &[u8; 32], first_counter: u128, data: &mut [u8]) {
    let counter_block = first_counter.to_be_bytes().into();
    ctr::Ctr128BE::<Aes256>::new(key.into(), &counter_block).apply_keystream(data);
}

/// Encrypts one block with AES-256.
pub fn encrypt_aes_block(key: &[u8; 32], mut block: [u8; 16]) -> [u8; 16] {
    Aes256::new(key.into()).encrypt_block((&mut block).into());
    block
}

/// Decrypts one block with AES-256.
pub fn decrypt_aes_block(key: &[u8; 32], mut block: [u8; 16]) -> [u8; 16] {
    Aes256::new(key.into()).decrypt_block((&mut block).into());
    block
}
