//! The relay tier's HPKE key.
//!
//! Devices pin the tier's long-term [`VerifyingKey`] and receive the current HPKE key from a
//! gateway, signed. So the key can rotate without relinking devices, and a gateway cannot
//! substitute one of its own.

use hpke::{Kem as _, Serializable};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::codec;
use crate::keys::derive_bytes;
use crate::primitives::X25519Key;
use crate::signature::{Signature, SigningKey, VerifyingKey};

pub(crate) type Kem = hpke::kem::X25519HkdfSha256;

/// The public half of one generation of the HPKE key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayPublicKey {
    /// Increases with each rotation.
    pub key_epoch: u32,
    /// The X25519 public key.
    pub bytes: [u8; 32],
}

/// A [`RelayPublicKey`] signed by the relay tier's long-term key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRelayKey {
    key: RelayPublicKey,
    signature: Signature,
}

/// The private half. Every relay node has it; no gateway does.
pub struct RelayPrivateKey {
    pub(crate) private_key: X25519Key,
    public_key: RelayPublicKey,
}

impl RelayPublicKey {
    /// Signs this key with the relay tier's long-term key.
    pub fn sign(self, signing_key: &SigningKey) -> SignedRelayKey {
        SignedRelayKey {
            key: self,
            signature: signing_key.sign(&self.compute_digest()),
        }
    }

    fn compute_digest(&self) -> [u8; 32] {
        derive_bytes("relay key", &[&codec::encode(self)])
    }
}

impl SignedRelayKey {
    /// Returns the generation that the key claims, without checking the signature.
    pub fn get_key_epoch(&self) -> u32 {
        self.key.key_epoch
    }

    /// Returns the key without checking the signature, for a gateway that has it from its operator.
    pub fn get_unverified_key(&self) -> RelayPublicKey {
        self.key
    }

    /// Returns the key if `pinned_key` signed it.
    pub fn verify(&self, pinned_key: &VerifyingKey) -> Option<RelayPublicKey> {
        pinned_key
            .verify(&self.key.compute_digest(), &self.signature)
            .then_some(self.key)
    }
}

impl RelayPrivateKey {
    /// Derives the key pair of `key_epoch` from a secret random `seed`.
    pub fn from_seed(key_epoch: u32, seed: &[u8; 32]) -> Self {
        let (private_key, public_key) = Kem::derive_keypair(seed);
        let bytes = public_key.to_bytes().into();
        let private_bytes: Zeroizing<[u8; 32]> = Zeroizing::new(private_key.to_bytes().into());
        Self {
            private_key: X25519Key::new(&private_bytes),
            public_key: RelayPublicKey { key_epoch, bytes },
        }
    }

    /// Returns the public half.
    pub fn get_public_key(&self) -> RelayPublicKey {
        self.public_key
    }
}
