//! The keys of one pair of devices, and their two-phase hybrid exchange.
//!
//! The *identity secret* follows from the two devices' long-term keys. It encrypts statuses, so two
//! devices can always talk, also after a restore. Records use the newest *link key* that the peer's
//! latest status lists, so a sleeper never lacks the key of a cell. The device with the lower ID
//! offers an X-Wing (X25519 and ML-KEM-768) public key, and the other answers.
//!
//! A backup or a clone of the sender may miss an exchange, and cannot know that. So a key is
//! *leased*: the recipient keeps it for some time after its last use, and a sender that has not used
//! it for a shorter time returns to the identity secret.

use std::time::Duration;

use bytes::Bytes;
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;

use crate::identity::Secret;
use crate::time::{Instant, PeriodCounter, Timers};
use crate::timing::{KEY_RETENTION_PERIODS, REKEY_INTERVAL, Timing};

const HPKE_INFO: &[u8] = b"sorrel1 link key";

/// Most link keys kept. Each removal within the retention time adds one.
const MAX_KEY_COUNT: usize = 64;

/// Most IDs of erased keys kept: five years of periodic exchanges.
const MAX_ERASED_KEY_IDS: usize = 64;

/// Names a link key or an offer: a hash of it.
pub(crate) type KeyId = [u8; 8];

#[derive(Serialize, Deserialize)]
pub(crate) struct Link {
    pub identity_secret: Secret,
    /// Oldest first.
    keys: Vec<LinkKey>,
    /// Oldest first. A peer that sends under one of these was restored, and this device was not.
    erased_key_ids: Vec<KeyId>,
    sending_key_id: Option<KeyId>,
    /// Without it, records use the identity secret until the peer's next status.
    lease: Option<Lease>,
    offer: Option<Offer>,
    last_offer_at: Option<Instant>,
    answer: Option<Answer>,
    is_rekey_required: bool,
}

#[derive(Serialize, Deserialize)]
struct LinkKey {
    id: KeyId,
    secret: Secret,
    created_at: Instant,
    /// Set once the key is superseded. It then only decrypts cells that were in flight, or that come
    /// from a copy of the peer.
    retention: Option<PeriodCounter>,
}

/// The peer's promise to keep the sending key for `duration` after each use.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lease {
    duration: Duration,
    renewed_at: Instant,
}

#[derive(Serialize, Deserialize)]
struct Offer {
    seed: Secret,
    public_key: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    offer_id: KeyId,
    encapsulated_key: Bytes,
}

/// One side's state of a link, as part of a status.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LinkSummary {
    /// The keys that the sender can decrypt with, and is not about to erase.
    key_ids: Vec<KeyId>,
    /// How long after its last use one of `key_ids` may still be used.
    lease_duration: Duration,
    pub sending_key_id: Option<KeyId>,
    offer: Option<Bytes>,
    answer: Option<Answer>,
}

/// What a [`LinkSummary`] changed.
#[derive(Default)]
pub(crate) struct LinkUpdate {
    /// A key was added, so the peer needs a status at once.
    pub has_new_key: bool,
    /// This side stopped sending under an older key. The peer can erase it once it knows.
    pub has_switched: bool,
    /// The peer sends under a key that this side confirmed, and has lost without erasing it.
    pub has_lost_key: bool,
}

impl Link {
    pub fn new(identity_secret: Secret) -> Self {
        Self {
            identity_secret,
            keys: Vec::new(),
            erased_key_ids: Vec::new(),
            sending_key_id: None,
            lease: None,
            offer: None,
            last_offer_at: None,
            answer: None,
            is_rekey_required: false,
        }
    }

    /// Returns the secret for records to the peer.
    pub fn get_sending_secret(&self) -> &Secret {
        self.find_key(self.lease.and(self.sending_key_id))
            .map_or(&self.identity_secret, |key| &key.secret)
    }

    /// Iterates over the secrets that a cell from the peer may be sealed under, with the IDs of those
    /// that are link keys.
    pub fn iterate_secrets(&self) -> impl Iterator<Item = (Option<KeyId>, &Secret)> {
        let link_secrets = (self.keys.iter().rev()).map(|key| (Some(key.id), &key.secret));
        link_secrets.chain([(None, &self.identity_secret)])
    }

    pub fn is_exchanging(&self) -> bool {
        self.offer.is_some() || self.answer.is_some()
    }

    pub fn summarize(&self, timing: Timing) -> LinkSummary {
        // A superseded key is erased without notice, so a restored peer must not return to it.
        let lasting_keys = self.keys.iter().filter(|key| key.retention.is_none());
        LinkSummary {
            key_ids: lasting_keys.map(|key| key.id).collect(),
            lease_duration: timing.get_key_lease(),
            sending_key_id: self.sending_key_id,
            offer: self.offer.as_ref().map(|offer| offer.public_key.clone()),
            answer: self.answer.clone(),
        }
    }

    /// Makes the next offer due, whatever the age of the current key.
    pub fn require_rekey(&mut self) {
        self.is_rekey_required = true;
    }

    pub fn has_expired_lease(&self, now: Instant) -> bool {
        (self.lease).is_some_and(|lease| now >= lease.renewed_at + lease.duration)
    }

    pub fn end_lease(&mut self) {
        self.lease = None;
    }

    /// Records that the peer's mailbox has a new cell that uses or names the sending key. That does
    /// not revive an expired lease.
    pub fn renew_lease(&mut self, now: Instant) {
        if !self.has_expired_lease(now)
            && let Some(lease) = &mut self.lease
        {
            lease.renewed_at = now;
        }
    }

    /// Records that the peer has used or named `key_id`, which renewed its lease.
    pub fn restart_retention(&mut self, key_id: Option<KeyId>, now: Instant) {
        let key = self.keys.iter_mut().find(|key| Some(key.id) == key_id);
        if let Some(retention) = key.and_then(|key| key.retention.as_mut()) {
            *retention = PeriodCounter::new(now);
        }
    }

    pub fn is_offer_due(&self, now: Instant, timing: Timing) -> bool {
        let is_key_stale = (self.find_key(self.sending_key_id))
            .is_none_or(|key| now >= key.created_at + REKEY_INTERVAL);
        // Two clones of the peer can cause one exchange after another. The interval doubles with
        // each retained key, so that they do not push out a key whose lease still runs.
        let factor = 2u32.saturating_pow(self.keys.len().saturating_sub(2) as u32);
        let interval =
            (timing.get_rate_limit_interval().saturating_mul(factor)).min(REKEY_INTERVAL);
        let is_within_rate =
            (self.last_offer_at).is_none_or(|offered_at| now >= offered_at + interval);
        self.offer.is_none() && (self.is_rekey_required || is_key_stale && is_within_rate)
    }

    pub fn start_offer(&mut self, now: Instant, rng: &mut impl CryptoRng) {
        let seed = Secret(rng.random());
        let public_key = XWing::derive_keypair(&seed.0).1.to_bytes().to_vec().into();
        self.offer = Some(Offer { seed, public_key });
        (self.last_offer_at, self.is_rekey_required) = (Some(now), false);
    }

    /// Advances the exchange with the summary of the peer's newest status, which arrived no earlier
    /// than `received_at`.
    pub fn apply_summary(
        &mut self,
        summary: &LinkSummary,
        received_at: Instant,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> LinkUpdate {
        let shared_secret = self
            .complete_offer(summary)
            .or_else(|| self.answer_offer(summary, rng));
        let has_new_key = shared_secret.is_some();
        if let Some(shared_secret) = shared_secret {
            self.add_key(&shared_secret, now);
        }
        let previous_key_id = self.sending_key_id;
        self.select_sending_key(summary, now);
        self.lease = Some(Lease {
            duration: summary.lease_duration,
            renewed_at: received_at,
        });
        LinkUpdate {
            has_new_key,
            has_switched: previous_key_id.is_some() && previous_key_id != self.sending_key_id,
            has_lost_key: summary.sending_key_id.is_some_and(|id| {
                self.find_key(Some(id)).is_none() && !self.erased_key_ids.contains(&id)
            }),
        }
    }

    /// Erases every key that the identity keys cannot derive again.
    pub fn erase_all_keys(&mut self) {
        *self = Self::new(self.identity_secret.clone());
    }

    /// Returns whether [`Self::advance_retention`] would change anything.
    pub fn is_retention_due(&self, timers: &Timers, timing: Timing) -> bool {
        let mut retentions = self.keys.iter().filter_map(|key| key.retention);
        retentions.any(|retention| retention.has_period_ended(timers, timing.release_after))
    }

    /// Counts the retention periods that have ended, and erases the keys that have none left.
    pub fn advance_retention(&mut self, timers: &Timers, timing: Timing) {
        for index in (0..self.keys.len()).rev() {
            if let Some(retention) = &mut self.keys[index].retention
                && retention.advance(timers, timing.release_after) == KEY_RETENTION_PERIODS
            {
                self.erase_key(index);
            }
        }
    }

    fn erase_key(&mut self, index: usize) {
        if self.erased_key_ids.len() == MAX_ERASED_KEY_IDS {
            self.erased_key_ids.remove(0);
        }
        self.erased_key_ids.push(self.keys.remove(index).id);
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
        self.answer = Some(Answer {
            offer_id: offer_id?,
            encapsulated_key: encapsulated_key.to_bytes().to_vec().into(),
        });
        Some(secret)
    }

    fn add_key(&mut self, shared_secret: &Secret, now: Instant) {
        if self.keys.len() == MAX_KEY_COUNT {
            let is_oldest_in_use = Some(self.keys[0].id) == self.sending_key_id;
            self.erase_key(usize::from(is_oldest_in_use));
        }
        let secret = self.identity_secret.derive("link key", &shared_secret.0);
        self.keys.push(LinkKey {
            id: compute_key_id(&secret.0),
            secret,
            created_at: now,
            retention: None,
        });
    }

    fn select_sending_key(&mut self, summary: &LinkSummary, now: Instant) {
        let is_usable =
            |key: &LinkKey| key.retention.is_none() && summary.key_ids.contains(&key.id);
        let index = self.keys.iter().rposition(is_usable);
        let key_id = index.map(|index| self.keys[index].id);
        let has_peer_switched = summary.sending_key_id == key_id;
        for (key_index, key) in self.keys.iter_mut().enumerate() {
            // A peer that has lost the current key was restored or cloned. Never returning to that
            // key keeps two clones from switching the link back and forth.
            let is_lost = Some(key.id) == self.sending_key_id && !summary.key_ids.contains(&key.id);
            if is_lost || has_peer_switched && Some(key_index) < index {
                key.retention.get_or_insert(PeriodCounter::new(now));
            }
        }
        self.sending_key_id = key_id;
    }

    fn find_key(&self, id: Option<KeyId>) -> Option<&LinkKey> {
        self.keys.iter().find(|key| Some(key.id) == id)
    }
}

fn compute_key_id(key: &[u8]) -> KeyId {
    derive_bytes("link key id", &[key])
}

#[cfg(test)]
mod tests;
