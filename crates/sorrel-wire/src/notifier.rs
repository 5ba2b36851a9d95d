//! Requests from a device to the notifier, which a gateway forwards without opening them.
//!
//! A device registers a [`PushEndpoint`] and gets a [`WakeTicket`], which only the notifier can open.
//! The other members return that ticket to wake the device. Each request has a channel of its own, so
//! neither the gateway nor the notifier can recognize its sender by any field.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::aead::Nonce;
use crate::channel::{Channel, ChannelError, ChannelHeader, Context, Sealed};
use crate::keys::derive_bytes;
use crate::relay_key::{KeySignature, RelaySigner, decode_stored_key, encode_stored_key};
use crate::relay_key::{RelayPrivateKey, RelayPublicKey};
use crate::signature::{SigningKey, VerifyingKey};
use crate::{codec, define_opaque_bytes};

/// Longest URL or token of a [`PushEndpoint`]. UnifiedPush limits a URL to 1,000 bytes.
pub const MAX_ENDPOINT_BYTES: usize = 1024;

/// Longest ticket: that of the longest endpoint, with a margin.
pub const MAX_TICKET_BYTES: usize = 1400;

/// Longest ciphertext of a request that a gateway forwards.
pub const MAX_REQUEST_BYTES: usize = 2048;

/// Most requests that one device connection has open at the notifier: one per member of the largest
/// group, and a registration.
pub const MAX_OPEN_NOTIFIER_REQUESTS: usize = 64;

/// Sealed payloads are padded to a multiple of this, so that their length does not show the push
/// service. One block holds the ticket of a usual endpoint of each.
const PADDING_BLOCK_BYTES: usize = 512;

define_opaque_bytes! {
    /// Names the tickets of one registration. Only their owner and the notifier know it, so it also
    /// authorizes their revocation.
    #[derive(Copy)]
    pub struct TicketId(16);
}

/// Where a push service reaches one app on one device. `Debug` shows only the service.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushEndpoint {
    /// A Web Push (RFC 8030) or UnifiedPush subscription.
    WebPush {
        /// The push resource.
        url: String,
        /// With them the wake-up has an encrypted body (RFC 8291), which UnifiedPush requires.
        keys: Option<WebPushKeys>,
    },
    /// The Apple Push Notification service.
    Apns {
        /// The device token, in hexadecimal.
        token: String,
    },
    /// Firebase Cloud Messaging.
    Fcm {
        /// The registration token.
        token: String,
    },
}

/// The keys of a Web Push subscription, in base64url as platforms return them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebPushKeys {
    /// The P-256 public key.
    pub p256dh: String,
    /// The authentication secret.
    pub auth: String,
}

/// Lets its holder wake one device. `Debug` is redacted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeTicket {
    /// The key to which requests with this ticket are sealed.
    pub notifier_key: RelayPublicKey,
    /// The endpoint, the [`TicketId`] and an expiry, under a key that only the notifier has.
    pub ciphertext: Bytes,
}

/// The notifier's HPKE key, signed by the key that the relay URL pins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNotifierKey {
    key: RelayPublicKey,
    signature: KeySignature,
}

/// What a gateway sees of a request. On its link to the notifier, a frame is a tag and one of these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotifierRequest {
    /// Asks for the notifier's key.
    GetKey,
    /// A [`NotifierOperation`].
    Sealed(ChannelHeader, Sealed),
}

/// The one answer to a [`NotifierRequest`]. On the link, a frame is a tag and one of these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotifierResponse {
    /// Answers `GetKey`.
    Key(SignedNotifierKey),
    /// A [`NotifierOutcome`].
    Sealed(Sealed),
    /// The request does not open under the notifier's key. Do not retry it unchanged.
    Malformed,
    /// The notifier is down or overloaded. Retry with backoff.
    Unavailable,
    /// The gateway has no notifier.
    NotConfigured,
    /// The client's address has sent too many requests. Retry with backoff.
    Limited,
}

/// The content of a sealed request. All are idempotent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotifierOperation {
    /// Asks for a ticket. The notifier stores nothing.
    Register {
        /// The ticket's destination.
        endpoint: PushEndpoint,
        /// Random, and the same in a renewal.
        ticket_id: TicketId,
    },
    /// Makes every ticket with this ID invalid.
    Revoke(TicketId),
    /// Asks for a wake-up, with a [`WakeTicket::ciphertext`].
    Wake(Bytes),
}

/// The content of a sealed response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotifierOutcome {
    /// Answers `Register`.
    Registered {
        /// A [`WakeTicket::ciphertext`].
        ciphertext: Bytes,
        /// When to register again, long before the ticket expires.
        renew_after: Duration,
    },
    /// The revocation is durable, or a wake-up will follow this request.
    Accepted,
    /// Retrying does not help.
    Rejected(PushRejection),
}

/// Why an endpoint cannot be registered or woken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PushRejection {
    /// A URL, token or key is malformed. For a wake-up: its service has recently declared it gone.
    #[error("the push endpoint's URL, token or keys are malformed")]
    InvalidEndpoint,
    /// The notifier's operator has not enabled the push service, or not listed the URL's origin.
    #[error("the notifier's configuration does not allow this push service or origin")]
    NotAllowed,
    /// The ticket is expired, revoked or from another notifier.
    #[error("the wake ticket is expired or revoked")]
    InvalidTicket,
    /// The relay runs no notifier.
    #[error("the relay has no notifier")]
    NoNotifier,
}

/// Either end of one sealed request.
pub struct NotifierChannel {
    channel: Channel,
    request_nonce: Nonce,
}

impl PushEndpoint {
    /// Returns whether its strings fit a ticket.
    pub fn is_within_limits(&self) -> bool {
        /// Twice the base64url length of a public key and a secret.
        const MAX_KEY_BYTES: usize = 224;
        match self {
            Self::WebPush { url, keys } => {
                let key_bytes = keys.iter().map(|keys| keys.p256dh.len() + keys.auth.len());
                url.len() <= MAX_ENDPOINT_BYTES && key_bytes.sum::<usize>() <= MAX_KEY_BYTES
            }
            Self::Apns { token } | Self::Fcm { token } => token.len() <= MAX_ENDPOINT_BYTES,
        }
    }
}

impl SignedNotifierKey {
    /// Signs `key` with the relay's long-term key.
    pub fn new(key: RelayPublicKey, signing_key: &SigningKey) -> Self {
        let signature = KeySignature::new(signing_key, &compute_key_digest(&key));
        Self { key, signature }
    }

    /// Signs `key` for the devices of both URLs.
    pub fn from_signer(key: RelayPublicKey, signer: &RelaySigner) -> Self {
        let signature = signer.sign_digest(&compute_key_digest(&key));
        Self { key, signature }
    }

    /// Returns the form in the notifier's secrets.
    pub fn to_stored_bytes(&self) -> Vec<u8> {
        encode_stored_key(self.key, self.signature)
    }

    /// Parses the output of [`Self::to_stored_bytes`].
    pub fn from_stored_bytes(bytes: &[u8]) -> Option<Self> {
        decode_stored_key(bytes).map(|(key, signature)| Self { key, signature })
    }

    /// Returns the key without checking the signature.
    pub fn get_unverified_key(&self) -> RelayPublicKey {
        self.key
    }

    /// Returns the key if `pinned_key` signed it.
    pub fn verify(&self, pinned_key: &VerifyingKey) -> Option<RelayPublicKey> {
        let digest = compute_key_digest(&self.key);
        self.signature
            .find_valid(pinned_key, &digest)
            .map(|_| self.key)
    }
}

impl NotifierRequest {
    /// Returns whether a gateway forwards it.
    pub fn is_within_limits(&self) -> bool {
        match self {
            Self::GetKey => true,
            Self::Sealed(_, sealed) => sealed.ciphertext.len() <= MAX_REQUEST_BYTES,
        }
    }
}

impl NotifierChannel {
    /// Seals `operation` on a device.
    pub fn seal_request(
        notifier_key: &RelayPublicKey,
        operation: &NotifierOperation,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, NotifierRequest), ChannelError> {
        let channel = Channel::initiate(notifier_key, rng)?;
        let sealed = channel.seal(Context::Write, &encode_padded(operation), rng);
        let request_nonce = sealed.nonce;
        let request = NotifierRequest::Sealed(channel.get_header(), sealed);
        let channel = Self {
            channel,
            request_nonce,
        };
        Ok((channel, request))
    }

    /// Opens a request on the notifier.
    pub fn open_request(
        private_key: &RelayPrivateKey,
        header: ChannelHeader,
        sealed: Sealed,
    ) -> Result<(Self, NotifierOperation), ChannelError> {
        let channel = Self {
            channel: Channel::accept(header, private_key)?,
            request_nonce: sealed.nonce,
        };
        let padded: Bytes = channel.channel.open(Context::Write, sealed)?;
        Ok((channel, codec::decode_next(&mut &padded[..])?))
    }

    /// Seals the answer on the notifier.
    pub fn seal_response(
        &self,
        outcome: &NotifierOutcome,
        rng: &mut impl CryptoRng,
    ) -> NotifierResponse {
        let request_nonce = self.request_nonce;
        let context = Context::Response { request_nonce };
        NotifierResponse::Sealed(self.channel.seal(context, &encode_padded(outcome), rng))
    }

    /// Opens the answer on the device.
    pub fn open_response(&self, sealed: Sealed) -> Result<NotifierOutcome, ChannelError> {
        let request_nonce = self.request_nonce;
        let context = Context::Response { request_nonce };
        let padded: Bytes = self.channel.open(context, sealed)?;
        Ok(codec::decode_next(&mut &padded[..])?)
    }
}

impl fmt::Debug for PushEndpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::WebPush { .. } => "WebPush(..)",
            Self::Apns { .. } => "Apns(..)",
            Self::Fcm { .. } => "Fcm(..)",
        })
    }
}

impl fmt::Debug for WakeTicket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WakeTicket(..)")
    }
}

/// The label differs from a relay key's, so a gateway cannot present one as the other.
fn compute_key_digest(key: &RelayPublicKey) -> [u8; 32] {
    derive_bytes("notifier key", &[&codec::encode(key)])
}

fn encode_padded(value: &impl Serialize) -> Bytes {
    let mut encoded = codec::encode(value);
    encoded.resize(encoded.len().next_multiple_of(PADDING_BLOCK_BYTES), 0);
    encoded.into()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn requests_share_no_field_and_hide_the_ticket_length() {
        let notifier_key = RelayPrivateKey::from_seed(1, &[1; 32]).get_public_key();
        let rng = &mut StdRng::seed_from_u64(1);
        let [first, second] = [100, 400].map(|ticket_bytes| {
            let operation = NotifierOperation::Wake(vec![7; ticket_bytes].into());
            match NotifierChannel::seal_request(&notifier_key, &operation, rng) {
                Ok((_, NotifierRequest::Sealed(header, sealed))) => (header, sealed),
                _ => panic!("the key is valid"),
            }
        });
        assert_ne!(first.0.encapsulated_key, second.0.encapsulated_key);
        assert_eq!(first.1.ciphertext.len(), second.1.ciphertext.len());
    }

    #[test]
    fn signed_relay_key_does_not_verify_as_notifier_key() {
        let signing_key = SigningKey::from_seed(&[2; 32]);
        let pinned_key = signing_key.get_verifying_key();
        let key = RelayPrivateKey::from_seed(1, &[1; 32]).get_public_key();
        let substitute: SignedNotifierKey =
            codec::decode(&codec::encode(&key.sign(&signing_key))).unwrap();
        assert_eq!(substitute.verify(&pinned_key), None);
        let genuine = SignedNotifierKey::new(key, &signing_key);
        assert_eq!(genuine.verify(&pinned_key), Some(key));
    }
}
