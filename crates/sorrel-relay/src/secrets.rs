//! The symmetric keys and HPKE seeds of a node.

use std::fmt;

use data_encoding::HEXLOWER_PERMISSIVE;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sorrel_store::DigestKey;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::relay_key::RelayPrivateKey;

/// The content of a node's `secrets_file`, in TOML.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSecrets {
    /// Identical on every node, and never changed. Keys the anti-entropy digests.
    pub cluster_secret: Secret,
    /// Unique to the node, and never changed. Encrypts its store.
    pub storage_key: Secret,
    /// Identical on every node: the generations of the HPKE key that devices may still use.
    pub relay_keys: Vec<RelayKeySeed>,
}

/// One generation of the relay tier's HPKE key.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayKeySeed {
    /// Increases with each rotation.
    pub key_epoch: u32,
    /// The input of the key derivation.
    pub seed: Secret,
}

/// 32 random bytes, written in hexadecimal. `Debug` is redacted.
#[derive(Clone, zeroize::ZeroizeOnDrop)]
pub struct Secret(pub [u8; 32]);

impl NodeSecrets {
    /// Returns the content of a `secrets_file`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("secrets consist of strings and integers")
    }

    /// Derives the key of the cluster's digests.
    pub fn derive_digest_key(&self) -> DigestKey {
        DigestKey(derive_bytes("digest key", &[&self.cluster_secret.0]))
    }
}

impl RelayKeySeed {
    /// Derives the key pair.
    pub fn derive_private_key(&self) -> RelayPrivateKey {
        RelayPrivateKey::from_seed(self.key_epoch, &self.seed.0)
    }
}

impl Secret {
    /// Generates a random secret.
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&HEXLOWER_PERMISSIVE.encode_display(&self.0))
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let bytes = HEXLOWER_PERMISSIVE.decode(text.as_bytes()).ok();
        bytes
            .and_then(|bytes| bytes.try_into().ok())
            .map(Self)
            .ok_or_else(|| D::Error::custom("expected 64 hexadecimal digits"))
    }
}
