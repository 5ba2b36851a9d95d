//! The primitives of AWS-LC, and the AES-GCM of ring. On CPUs with VAES and without AVX-512, that is
//! 1.8 times as fast as AWS-LC's (`journal/decisions/data-path.md`).

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce as LibraryNonce, UnboundKey};
use aws_lc_rs::agreement::{self, X25519};
use aws_lc_rs::cipher::{
    AES_256, DecryptingKey, DecryptionContext, EncryptingKey, EncryptionContext, UnboundCipherKey,
};
use aws_lc_rs::hmac;
use aws_lc_rs::signature::{self, ED25519, Ed25519KeyPair, KeyPair};
use ring::aead as gcm;
use zeroize::Zeroizing;

use super::{Cipher, Tag};
use crate::aead::Nonce;

pub struct Aes256Gcm(gcm::LessSafeKey);

pub struct Aes256GcmSiv(LessSafeKey);

pub(crate) struct Ed25519Key(Ed25519KeyPair);

/// An X25519 private key.
pub struct X25519Key(agreement::PrivateKey);

impl Cipher for Aes256Gcm {
    fn new(key: &[u8; 32]) -> Self {
        let key = gcm::UnboundKey::new(&gcm::AES_256_GCM, key).expect("AES-256 keys have 32 bytes");
        Self(gcm::LessSafeKey::new(key))
    }

    fn encrypt(&self, nonce: Nonce, associated_data: &[u8], data: &mut [u8]) -> Option<Tag> {
        let nonce = gcm::Nonce::assume_unique_for_key(nonce);
        let tag = (self.0).seal_in_place_separate_tag(nonce, gcm::Aad::from(associated_data), data);
        tag.ok()?.as_ref().try_into().ok()
    }

    fn decrypt(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> bool {
        let nonce = gcm::Nonce::assume_unique_for_key(nonce);
        (self
            .0
            .open_in_place(nonce, gcm::Aad::from(associated_data), buffer))
        .is_ok()
    }
}

/// ring does not erase its keys.
impl Drop for Aes256Gcm {
    fn drop(&mut self) {
        static ZERO_KEY: LazyLock<Aes256Gcm> = LazyLock::new(|| Aes256Gcm::new(&[0; 32]));
        self.0 = ZERO_KEY.0.clone();
        std::hint::black_box(&self.0);
    }
}

impl Cipher for Aes256GcmSiv {
    fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key).expect("AES-256 keys have 32 bytes");
        Self(LessSafeKey::new(key))
    }

    fn encrypt(&self, nonce: Nonce, associated_data: &[u8], data: &mut [u8]) -> Option<Tag> {
        let nonce = LibraryNonce::assume_unique_for_key(nonce);
        let tag = (self.0).seal_in_place_separate_tag(nonce, Aad::from(associated_data), data);
        tag.ok()?.as_ref().try_into().ok()
    }

    fn decrypt(&self, nonce: Nonce, associated_data: &[u8], buffer: &mut [u8]) -> bool {
        let nonce = LibraryNonce::assume_unique_for_key(nonce);
        (self
            .0
            .open_in_place(nonce, Aad::from(associated_data), buffer))
        .is_ok()
    }
}

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("Ed25519 seeds have 32 bytes"))
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        let bytes = self.0.public_key().as_ref();
        bytes.try_into().expect("Ed25519 public keys have 32 bytes")
    }

    pub fn sign(&self, message: &[u8]) -> [[u8; 32]; 2] {
        let signature = self.0.sign(message);
        let halves = signature.as_ref().as_chunks().0;
        halves.try_into().expect("Ed25519 signatures have 64 bytes")
    }
}

impl X25519Key {
    /// Clamps `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        let key = agreement::PrivateKey::from_private_key(&X25519, secret);
        Self(key.expect("any 32 bytes are an X25519 private key"))
    }

    /// Computes the public key.
    pub fn compute_public_key(&self) -> [u8; 32] {
        let key = self.0.compute_public_key().ok();
        key.and_then(|key| key.as_ref().try_into().ok())
            .expect("an X25519 private key has a public key of 32 bytes")
    }

    /// Returns the shared secret, or `None` if `public_key` is a low-order point.
    pub fn agree(&self, public_key: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
        let public_key = agreement::UnparsedPublicKey::new(&X25519, public_key);
        let copy = |shared: &[u8]| shared.try_into().map(Zeroizing::new).map_err(drop);
        agreement::agree(&self.0, public_key, (), copy).ok()
    }
}

pub(crate) fn verify_ed25519(
    public_key: &[u8; 32],
    message: &[u8],
    signature: &[[u8; 32]; 2],
) -> bool {
    signature::UnparsedPublicKey::new(&ED25519, public_key)
        .verify(message, signature.as_flattened())
        .is_ok()
}

pub(crate) fn compute_hmac_sha256(key: &[u8], parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    let tag = context.sign();
    Zeroizing::new(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

pub(crate) fn apply_aes_ctr(key: &[u8; 32], first_counter: u128, data: &mut [u8]) {
    let context = EncryptionContext::Iv128(first_counter.to_be_bytes().into());
    UnboundCipherKey::new(&AES_256, key)
        .and_then(EncryptingKey::ctr)
        .and_then(|cipher| cipher.less_safe_encrypt(data, context))
        .expect("the key has the size of AES-256");
}

/// Encrypts one block with AES-256.
pub fn encrypt_aes_block(key: &[u8; 32], mut block: [u8; 16]) -> [u8; 16] {
    UnboundCipherKey::new(&AES_256, key)
        .and_then(EncryptingKey::ecb)
        .and_then(|cipher| cipher.encrypt(&mut block))
        .expect("the key and the block have the sizes of AES-256");
    block
}

/// Decrypts one block with AES-256.
pub fn decrypt_aes_block(key: &[u8; 32], mut block: [u8; 16]) -> [u8; 16] {
    UnboundCipherKey::new(&AES_256, key)
        .and_then(DecryptingKey::ecb)
        .and_then(|cipher| cipher.decrypt(&mut block, DecryptionContext::None))
        .expect("the key and the block have the sizes of AES-256");
    block
}
