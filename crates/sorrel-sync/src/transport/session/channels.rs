//! The relay tier's key, and the sealed channel of each mailbox.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::CryptoRng;
use sorrel_wire::MailboxId;
use sorrel_wire::channel::Channel;
use sorrel_wire::relay_key::{SignedRelayKey, StoredRelayKey};
use sorrel_wire::signature::VerifyingKey;

use crate::base::error::CloseReason;
use crate::base::time::Instant;

pub(crate) struct Channels {
    pinned_key: VerifyingKey,
    lifetime: Duration,
    relay_key: Option<StoredRelayKey>,
    /// Each channel with its expiry.
    by_mailbox: BTreeMap<MailboxId, (Arc<Channel>, Instant)>,
}

impl Channels {
    pub fn new(pinned_key: VerifyingKey, lifetime: Duration) -> Self {
        Self {
            pinned_key,
            lifetime,
            relay_key: None,
            by_mailbox: BTreeMap::new(),
        }
    }

    pub fn get_pinned_key(&self) -> &VerifyingKey {
        &self.pinned_key
    }

    /// Also discards the relay key, whose epoch a holder of the previous key could have chosen.
    pub fn set_pinned_key(&mut self, pinned_key: VerifyingKey) {
        if pinned_key != self.pinned_key {
            *self = Self::new(pinned_key, self.lifetime);
        }
    }

    pub fn get_relay_key(&self) -> Option<StoredRelayKey> {
        self.relay_key
    }

    /// Uses `signed_key` unless a newer key is known. Nodes accept a key before any gateway sends
    /// it, so the newer one also works through a gateway that lags during a rotation.
    pub fn adopt_relay_key(&mut self, signed_key: SignedRelayKey) -> Result<(), CloseReason> {
        if self.relay_key.map(SignedRelayKey::from) != Some(signed_key) {
            let verified = (signed_key.verify_for_storage(&self.pinned_key))
                .ok_or(CloseReason::InvalidRelayKey)?;
            if (self.relay_key).is_none_or(|known| known.key.key_epoch < verified.key.key_epoch) {
                self.relay_key = Some(verified);
                self.by_mailbox.clear();
            }
        }
        Ok(())
    }

    /// Returns `None` without a usable relay key.
    pub fn get_or_initiate(
        &mut self,
        mailbox_id: MailboxId,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Option<Arc<Channel>> {
        if let Some((channel, expiry)) = self.by_mailbox.get(&mailbox_id)
            && *expiry > now
        {
            return Some(channel.clone());
        }
        let channel = Arc::new(Channel::initiate(&self.relay_key?.key, rng).ok()?);
        (self.by_mailbox).insert(mailbox_id, (channel.clone(), now + self.lifetime));
        Some(channel)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.by_mailbox.retain(|_, (_, expiry)| *expiry > now);
    }
}
