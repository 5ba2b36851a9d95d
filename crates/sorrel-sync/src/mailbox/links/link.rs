//! The keys of one pair of devices, and their two-phase hybrid exchange.
//!
//! Records use the newest *link key* that the peer's latest status lists, so a dormant device never lacks the
//! key of a cell. The device with the lower ID offers an X-Wing (X25519 and ML-KEM-768) public key,
//! and the other answers.

use bytes::Bytes;
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;

use crate::base::identity::Secret;
use crate::base::time::Instant;
use crate::base::timing::{REKEY_INTERVAL, Timing};
use crate::message::{KeyId, LinkSummary, OfferAnswer};

const HPKE_INFO: &[u8] = b"sorrel1 link key";

/// Most link keys kept. Each removal within the retention time adds one.
const MAX_KEY_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Link {
    /// Oldest first.
    keys: Vec<LinkKey>,
    sending_key_id: Option<KeyId>,
    offer: Option<Offer>,
    last_offer_at: Option<Instant>,
    answer: Option<OfferAnswer>,
    is_rekey_required: bool,
}

#[derive(Serialize, Deserialize)]
struct LinkKey {
    id: KeyId,
    secret: Secret,
    created_at: Instant,
    /// It only decrypts cells that were in flight.
    is_superseded: bool,
}

#[derive(Serialize, Deserialize)]
struct Offer {
    seed: Secret,
    public_key: Bytes,
}

/// What a [`LinkSummary`] changed.
pub(crate) struct LinkUpdate {
    /// A key was added, so the peer needs a status at once.
    pub has_new_key: bool,
    /// This side stopped sending under an older key. The peer can erase it once it knows.
    pub has_switched: bool,
    pub has_superseded: bool,
}

impl Link {
    /// Returns the secret for records to the peer, once there is a link key.
    pub(super) fn get_sending_secret(&self) -> Option<&Secret> {
        Some(&self.find_sending_key()?.secret)
    }

    /// Iterates over the secrets that a cell from the peer may be sealed under, newest first.
    pub fn iterate_secrets(&self) -> impl Iterator<Item = &Secret> {
        self.keys.iter().rev().map(|key| &key.secret)
    }

    pub(super) fn is_exchanging(&self) -> bool {
        self.offer.is_some() || self.answer.is_some()
    }

    pub fn summarize(&self) -> LinkSummary {
        let lasting_keys = self.keys.iter().filter(|key| !key.is_superseded);
        LinkSummary {
            key_ids: lasting_keys.map(|key| key.id).collect(),
            sending_key_id: self.sending_key_id,
            offer: self.offer.as_ref().map(|offer| offer.public_key.clone()),
            answer: self.answer.clone(),
        }
    }

    /// Makes the next offer due, whatever the age of the current key.
    pub(super) fn require_rekey(&mut self) {
        self.is_rekey_required = true;
    }

    /// Starts again under a new identity. The old keys still open the old identity's mailboxes.
    pub(super) fn restart(&mut self) {
        let mut keys = std::mem::take(&mut self.keys);
        for key in &mut keys {
            key.is_superseded = true;
        }
        *self = Self {
            keys,
            ..Self::default()
        };
    }

    pub(super) fn is_offer_due(&self, now: Instant, timing: Timing) -> bool {
        let is_key_stale = self
            .find_sending_key()
            .is_none_or(|key| now >= key.created_at + REKEY_INTERVAL);
        let is_within_rate = self
            .last_offer_at
            .is_none_or(|offered_at| now >= offered_at + timing.get_rate_limit_interval());
        self.offer.is_none() && (self.is_rekey_required || is_key_stale && is_within_rate)
    }

    pub fn start_offer(&mut self, now: Instant, rng: &mut impl CryptoRng) {
        let seed = Secret(rng.random());
        let public_key = XWing::derive_keypair(&seed.0).1.to_bytes().to_vec().into();
        self.offer = Some(Offer { seed, public_key });
        self.last_offer_at = Some(now);
        self.is_rekey_required = false;
    }

    /// Advances the exchange with the summary of the peer's newest status.
    pub fn apply_summary(
        &mut self,
        summary: &LinkSummary,
        identity_secret: &Secret,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> LinkUpdate {
        let shared_secret = self
            .complete_offer(summary)
            .or_else(|| self.answer_offer(summary, rng));
        let has_new_key = shared_secret.is_some();
        if let Some(shared_secret) = shared_secret {
            self.add_key(identity_secret.derive("link key", &shared_secret.0), now);
        }
        let previous_key_id = self.sending_key_id;
        let has_superseded = self.select_sending_key(summary);
        LinkUpdate {
            has_new_key,
            has_switched: previous_key_id.is_some() && previous_key_id != self.sending_key_id,
            has_superseded,
        }
    }

    pub(super) fn erase_superseded_keys(&mut self) {
        self.keys.retain(|key| !key.is_superseded);
    }

    fn complete_offer(&mut self, summary: &LinkSummary) -> Option<Secret> {
        let answer = summary.answer.as_ref()?;
        let is_answered = |offer: &mut Offer| compute_key_id(&offer.public_key) == answer.offer_id;
        let offer = self.offer.take_if(is_answered)?;
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, XWing>(
            &OpModeR::Base,
            &XWing::derive_keypair(&offer.seed.0).0,
            &Deserializable::from_bytes(&answer.encapsulated_key).ok()?,
            HPKE_INFO,
        );
        let mut secret = Secret([0; 32]);
        context.ok()?.export(&[], &mut secret.0).ok()?;
        Some(secret)
    }

    fn answer_offer(&mut self, summary: &LinkSummary, rng: &mut impl CryptoRng) -> Option<Secret> {
        let offer_id = summary.offer.as_deref().map(compute_key_id);
        self.answer
            .take_if(|answer| Some(answer.offer_id) != offer_id);
        let public_key = summary.offer.as_ref().filter(|_| self.answer.is_none())?;
        let (encapsulated_key, context) =
            hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, XWing>(
                &OpModeS::Base,
                &Deserializable::from_bytes(public_key).ok()?,
                HPKE_INFO,
                rng,
            )
            .ok()?;
        let mut secret = Secret([0; 32]);
        context.export(&[], &mut secret.0).ok()?;
        self.answer = Some(OfferAnswer {
            offer_id: offer_id?,
            encapsulated_key: encapsulated_key.to_bytes().to_vec().into(),
        });
        Some(secret)
    }

    fn add_key(&mut self, secret: Secret, now: Instant) {
        if self.keys.len() == MAX_KEY_COUNT {
            let is_oldest_in_use = Some(self.keys[0].id) == self.sending_key_id;
            self.keys.remove(usize::from(is_oldest_in_use));
        }
        self.keys.push(LinkKey {
            id: compute_key_id(&secret.0),
            secret,
            created_at: now,
            is_superseded: false,
        });
    }

    /// Returns whether a key has become superseded, because both sides send under a newer one.
    fn select_sending_key(&mut self, summary: &LinkSummary) -> bool {
        let is_usable = |key: &LinkKey| !key.is_superseded && summary.key_ids.contains(&key.id);
        let index = self.keys.iter().rposition(is_usable);
        self.sending_key_id = index.map(|index| self.keys[index].id);
        let has_peer_switched = summary.sending_key_id == self.sending_key_id;
        let older_count = index.filter(|_| has_peer_switched).unwrap_or(0);
        let mut has_superseded = false;
        for key in &mut self.keys[..older_count] {
            has_superseded |= !key.is_superseded;
            key.is_superseded = true;
        }
        has_superseded
    }

    fn find_sending_key(&self) -> Option<&LinkKey> {
        self.keys
            .iter()
            .find(|key| Some(key.id) == self.sending_key_id)
    }
}

fn compute_key_id(key: &[u8]) -> KeyId {
    derive_bytes("link key id", &[key])
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Sends the summary of `sender`, and requires that each side can decrypt the other.
    fn deliver_summary(sender: &Link, recipient: &mut Link, rng: &mut StdRng) {
        recipient.apply_summary(&sender.summarize(), &Secret([1; 32]), Instant(0), rng);
        recipient.erase_superseded_keys();
        for (writer, reader) in [(sender, &*recipient), (recipient, sender)] {
            let can_decrypt = |secret| reader.iterate_secrets().any(|known| known == secret);
            assert!(writer.get_sending_secret().is_none_or(can_decrypt));
        }
    }

    #[test]
    fn switches_only_to_confirmed_keys_and_erases_the_old_one() {
        let rng = &mut StdRng::seed_from_u64(1);
        let [mut initiator, mut responder] = [(); 2].map(|()| Link::default());
        let secrets = [(); 2].map(|()| {
            initiator.start_offer(Instant(0), rng);
            for _ in 0..2 {
                deliver_summary(&initiator, &mut responder, rng);
                deliver_summary(&responder, &mut initiator, rng);
            }
            initiator.get_sending_secret().unwrap().clone()
        });
        assert_ne!(secrets[0], secrets[1]);
        for link in [&initiator, &responder] {
            assert!(link.iterate_secrets().eq(&secrets[1..]) && !link.is_exchanging());
        }
    }
}
