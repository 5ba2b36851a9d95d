//! The notifier's `secrets.toml`.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use sorrel_net::secrets::Secret;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::notifier::SignedNotifierKey;
use sorrel_wire::relay_key::{RelayPrivateKey, RelaySigner};

use crate::tickets::TicketKey;

/// The notifier's keys. No node or gateway has them. With new ones, every ticket is invalid until its
/// device renews it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NotifierSecrets {
    /// Determines the HPKE key and the ticket key.
    seed: Secret,
    /// The public HPKE key with the relay's signature, in base64url.
    signed_key: String,
    /// The P-256 key that identifies this server to Web Push services, as PKCS #8 in base64url.
    vapid_key: String,
}

/// The keys, decoded.
pub(crate) struct Keys {
    pub private_key: RelayPrivateKey,
    pub signed_key: SignedNotifierKey,
    pub ticket_key: TicketKey,
    pub vapid_key: VapidKey,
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
        }
    }

    /// Replaces the signatures of the key. Tickets stay valid.
    pub fn sign_key(&mut self, signer: &RelaySigner) {
        self.signed_key = encode_signed_key(&self.seed, signer);
    }

    /// The error names the key that is wrong.
    pub(crate) fn decode_keys(&self) -> Result<Keys, &'static str> {
        let decode_text = |text: &str| BASE64URL_NOPAD.decode(text.as_bytes()).unwrap_or_default();
        let private_key = derive_private_key(&self.seed);
        let signed_key = SignedNotifierKey::from_stored_bytes(&decode_text(&self.signed_key))
            .filter(|key| key.get_unverified_key() == private_key.get_public_key())
            .ok_or("signed_key does not belong to seed")?;
        let pkcs8 = decode_text(&self.vapid_key);
        let key_pair = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, &pkcs8)
            .map_err(|_| "vapid_key is not a P-256 key")?;
        let public_key = BASE64URL_NOPAD.encode(key_pair.public_key().as_ref());
        Ok(Keys {
            private_key,
            signed_key,
            ticket_key: TicketKey::from_seed(&self.seed.0),
            vapid_key: VapidKey { pkcs8, public_key },
        })
    }
}

fn encode_signed_key(seed: &Secret, signer: &RelaySigner) -> String {
    let key = SignedNotifierKey::from_signer(derive_private_key(seed).get_public_key(), signer);
    BASE64URL_NOPAD.encode(&key.to_stored_bytes())
}

fn derive_private_key(seed: &Secret) -> RelayPrivateKey {
    RelayPrivateKey::from_seed(1, &derive_bytes("notifier seed", &[&seed.0]))
}
