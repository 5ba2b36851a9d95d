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
    signature: KeySignature,
}

/// A [`SignedRelayKey`] as a device stores it: with only the signature that it has verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRelayKey {
    /// The key.
    pub key: RelayPublicKey,
    signature: Signature,
}

/// The relay tier's long-term key, and during its rotation the one that some devices still pin.
pub struct RelaySigner {
    /// The key of the newest relay URL.
    pub key: SigningKey,
    /// The key of the URL before.
    pub previous_key: Option<SigningKey>,
}

/// The signatures of a [`RelaySigner`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeySignature(Signature, Option<Signature>);

/// The private half. Every relay node has it; no gateway does.
pub struct RelayPrivateKey {
    pub(crate) private_key: X25519Key,
    public_key: RelayPublicKey,
}

impl RelaySigner {
    pub(crate) fn sign_digest(&self, digest: &[u8; 32]) -> KeySignature {
        let previous_signature = self.previous_key.as_ref().map(|key| key.sign(digest));
        KeySignature(self.key.sign(digest), previous_signature)
    }

    /// Signs `key` for the devices of both URLs.
    pub fn sign_relay_key(&self, key: RelayPublicKey) -> SignedRelayKey {
        let signature = self.sign_digest(&key.compute_digest());
        SignedRelayKey { key, signature }
    }
}

impl KeySignature {
    pub(crate) fn new(signing_key: &SigningKey, digest: &[u8; 32]) -> Self {
        Self(signing_key.sign(digest), None)
    }

    pub(crate) fn find_valid(
        &self,
        pinned_key: &VerifyingKey,
        digest: &[u8; 32],
    ) -> Option<Signature> {
        ([self.0].into_iter().chain(self.1)).find(|signature| pinned_key.verify(digest, signature))
    }
}

impl From<StoredRelayKey> for SignedRelayKey {
    fn from(StoredRelayKey { key, signature }: StoredRelayKey) -> Self {
        let signature = KeySignature(signature, None);
        Self { key, signature }
    }
}

impl RelayPublicKey {
    /// Signs this key with the relay tier's long-term key.
    pub fn sign(self, signing_key: &SigningKey) -> SignedRelayKey {
        SignedRelayKey {
            key: self,
            signature: KeySignature::new(signing_key, &self.compute_digest()),
        }
    }

    fn compute_digest(&self) -> [u8; 32] {
        derive_bytes("relay key", &[&codec::encode(self)])
    }
}

impl SignedRelayKey {
    /// Returns the form in a gateway's configuration.
    pub fn to_stored_bytes(&self) -> Vec<u8> {
        encode_stored_key(self.key, self.signature)
    }

    /// Parses the output of [`Self::to_stored_bytes`].
    pub fn from_stored_bytes(bytes: &[u8]) -> Option<Self> {
        decode_stored_key(bytes).map(|(key, signature)| Self { key, signature })
    }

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
        self.verify_for_storage(pinned_key).map(|stored| stored.key)
    }

    /// The same, with the signature of `pinned_key`.
    pub fn verify_for_storage(&self, pinned_key: &VerifyingKey) -> Option<StoredRelayKey> {
        let signature = self
            .signature
            .find_valid(pinned_key, &self.key.compute_digest())?;
        Some(StoredRelayKey {
            key: self.key,
            signature,
        })
    }
}

/// Returns a signed key as a configuration file stores it: the key and its one or two signatures.
pub(crate) fn encode_stored_key(key: RelayPublicKey, signature: KeySignature) -> Vec<u8> {
    match signature {
        KeySignature(signature, None) => codec::encode(&(key, signature)),
        KeySignature(signature, Some(previous)) => codec::encode(&(key, signature, previous)),
    }
}

pub(crate) fn decode_stored_key(bytes: &[u8]) -> Option<(RelayPublicKey, KeySignature)> {
    match codec::decode(bytes) {
        Ok((key, signature)) => Some((key, KeySignature(signature, None))),
        Err(_) => {
            let (key, signature, previous) = codec::decode(bytes).ok()?;
            Some((key, KeySignature(signature, Some(previous))))
        }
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
