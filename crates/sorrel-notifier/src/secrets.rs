//! The notifier's `secrets.toml`.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use sorrel_net::secrets::Secret;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::notifier::SignedNotifierKey;
use sorrel_wire::relay_key::{RelayPrivateKey, RelaySigner};

use crate::tickets::TicketKey;

/// The notifier's keys. No node or gateway has them. Without the earlier ones, every ticket is invalid
/// until its device renews it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NotifierSecrets {
    /// Determines the HPKE key and the ticket key.
    seed: Secret,
    /// The public HPKE key with the relay's signature, in base64url.
    signed_key: String,
    /// The P-256 key that identifies this server to Web Push services, as PKCS #8 in base64url.
    vapid_key: String,
    /// During a root rotation, they still serve the earlier tickets and subscriptions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous: Option<PreviousSecrets>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PreviousSecrets {
    seed: Secret,
    vapid_key: String,
}

/// The keys, decoded. Each list has the current key first.
pub(crate) struct Keys {
    pub private_keys: Vec<RelayPrivateKey>,
    pub signed_key: SignedNotifierKey,
    pub ticket_keys: Vec<TicketKey>,
    pub vapid_keys: Vec<VapidKey>,
}

pub(crate) struct VapidKey {
    pub pkcs8: Vec<u8>,
    /// The uncompressed point in base64url, as RFC 8292 and the platforms' subscription calls take it.
    pub public_key: String,
}

impl NotifierSecrets {
    /// Generates the keys of a notifier for the relay that `signer` belongs to.
    pub fn generate(signer: &RelaySigner) -> Self {
        let seed = Secret::generate();
        let vapid_key = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING)
            .and_then(|key| key.to_pkcs8v1())
            .expect("the system has a random source");
        Self {
            signed_key: encode_signed_key(&seed, signer),
            seed,
            vapid_key: BASE64URL_NOPAD.encode(vapid_key.as_ref()),
            previous: None,
        }
    }

    /// Follows a root rotation: keys that precede `signer.key` get successors, and are deleted once `signer`
    /// has no previous key. A repeated call changes nothing.
    pub fn rotate_keys(&mut self, signer: &RelaySigner) {
        let signed_key = SignedNotifierKey::from_stored_bytes(&decode_text(&self.signed_key));
        if signed_key.is_none_or(|key| key.verify(&signer.key.get_verifying_key()).is_none()) {
            let Self {
                seed, vapid_key, ..
            } = std::mem::replace(self, Self::generate(signer));
            self.previous = Some(PreviousSecrets { seed, vapid_key });
        }
        self.previous.take_if(|_| signer.previous_key.is_none());
        self.signed_key = encode_signed_key(&self.seed, signer);
    }

    /// The previous keys count only while the notifier's certificate `is_overlapping`, which is what
    /// `rotate-root verify` checks. The error names the key that is wrong.
    pub(crate) fn decode_keys(&self, is_overlapping: bool) -> Result<Keys, &'static str> {
        let signed_key = SignedNotifierKey::from_stored_bytes(&decode_text(&self.signed_key))
            .filter(|key| {
                key.get_unverified_key() == derive_private_key(&self.seed).get_public_key()
            })
            .ok_or("signed_key does not belong to seed")?;
        let previous = self.previous.iter().filter(|_| is_overlapping);
        let previous = previous.map(|previous| (&previous.seed, &previous.vapid_key));
        let (seeds, vapid_keys): (Vec<_>, Vec<_>) = [(&self.seed, &self.vapid_key)]
            .into_iter()
            .chain(previous)
            .unzip();
        Ok(Keys {
            private_keys: seeds.iter().map(|seed| derive_private_key(seed)).collect(),
            signed_key,
            ticket_keys: seeds
                .iter()
                .map(|seed| TicketKey::from_seed(&seed.0))
                .collect(),
            vapid_keys: (vapid_keys.into_iter().map(|text| decode_vapid_key(text)))
                .collect::<Result<_, _>>()?,
        })
    }
}

fn decode_text(text: &str) -> Vec<u8> {
    BASE64URL_NOPAD.decode(text.as_bytes()).unwrap_or_default()
}

fn decode_vapid_key(text: &str) -> Result<VapidKey, &'static str> {
    let pkcs8 = decode_text(text);
    let key_pair = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, &pkcs8)
        .map_err(|_| "vapid_key is not a P-256 key")?;
    let public_key = BASE64URL_NOPAD.encode(key_pair.public_key().as_ref());
    Ok(VapidKey { pkcs8, public_key })
}

fn encode_signed_key(seed: &Secret, signer: &RelaySigner) -> String {
    let key = SignedNotifierKey::from_signer(derive_private_key(seed).get_public_key(), signer);
    BASE64URL_NOPAD.encode(&key.to_stored_bytes())
}

fn derive_private_key(seed: &Secret) -> RelayPrivateKey {
    RelayPrivateKey::from_seed(1, &derive_bytes("notifier seed", &[&seed.0]))
}
