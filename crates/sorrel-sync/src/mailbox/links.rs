//! Which key seals or opens a cell, and when the keys of each link are exchanged and erased.
//!
//! The *identity secret* of two devices follows from their long-term keys. It encrypts statuses, so
//! they can always talk, and records until they have a link key.

mod link;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sorrel_wire::{Cell, MailboxId};

pub(crate) use self::link::Link;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::mailbox::reader::{Reader, Ticket};
use crate::message::LinkSummary;
use crate::message::envelope::{CellKey, CellSealer};
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// Each sender with one of its keys.
type Keyring = Vec<(DeviceId, CellKey)>;

#[derive(Default)]
pub(crate) struct Links {
    stored: Cached<StoredLinks>,
    /// By own ID and peer ID.
    identity_secrets: BTreeMap<(DeviceId, DeviceId), Secret>,
    /// The keys of one mailbox, most recently used first, with its owner and epoch.
    keyring: Option<((DeviceId, u64), Keyring)>,
    /// The token that each of [`StoredLinks::unconfirmed_ids`] waits for.
    tickets: BTreeMap<DeviceId, Ticket>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredLinks {
    links: BTreeMap<DeviceId, Link>,
    /// Links that have changed since the last confirmed token. A peer must not learn of the change
    /// before an earlier copy of this storage would notice that it is one.
    unconfirmed_ids: BTreeSet<DeviceId>,
}

impl Links {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        if direction == Direction::Load {
            self.keyring = None;
        }
        self.stored
            .transfer_state(database, Singleton::Links, direction)
    }

    /// Makes new keys due, because a removed device may have a backup of a member.
    pub fn require_rekeys(&mut self) {
        self.stored.links.values_mut().for_each(Link::require_rekey);
    }

    pub fn restart_links(&mut self, context: &mut Context) {
        for (&peer_id, link) in &mut self.stored.links {
            link.restart();
            let retention = context.timing.get_key_retention();
            context
                .timers
                .restart(Timer::KeyErasure(peer_id), retention);
        }
    }

    /// Returns the sender and the plaintext of a cell in the mailbox that `owner` has in `epoch`.
    pub fn open_cell(
        &mut self,
        cell: &Cell,
        owner: &Identity,
        (epoch, mailbox_id): (u64, &MailboxId),
        roster: &Roster,
    ) -> Option<(DeviceId, Bytes)> {
        let mailbox = (owner.device_id, epoch);
        if self
            .keyring
            .as_ref()
            .is_none_or(|keyring| keyring.0 != mailbox)
        {
            self.keyring = Some((mailbox, self.build_keyring(owner, epoch, roster)));
        }
        let (_, keys) = self.keyring.as_mut()?;
        let mut entries = keys.iter().enumerate();
        let (index, plaintext) = entries.find_map(|(index, (_, key))| {
            let plaintext = key
                .open(cell)
                .or_else(|| key.open_shared_cell(cell, mailbox_id));
            Some((index, plaintext?))
        })?;
        keys[..=index].rotate_right(1);
        Some((keys[0].0, plaintext))
    }

    pub fn create_status_sealer(
        &mut self,
        own: &Identity,
        peer_id: DeviceId,
        roster: &Roster,
    ) -> CellSealer {
        CellSealer::new(CellKey::new(
            self.get_identity_secret(own, peer_id, roster),
            peer_id,
        ))
    }

    pub fn create_data_sealer(
        &mut self,
        own: &Identity,
        peer_id: DeviceId,
        roster: &Roster,
    ) -> CellSealer {
        match self
            .stored
            .links
            .get(&peer_id)
            .and_then(Link::get_sending_secret)
        {
            Some(secret) => CellSealer::new(CellKey::new(secret, peer_id)),
            None => self.create_status_sealer(own, peer_id, roster),
        }
    }

    pub fn is_exchanging(&self, peer_id: DeviceId) -> bool {
        self.stored
            .links
            .get(&peer_id)
            .is_some_and(Link::is_exchanging)
    }

    /// Returns the summary for a status, or `None` while it waits for a token.
    pub fn summarize(&mut self, peer_id: DeviceId, reader: &mut Reader) -> Option<LinkSummary> {
        if self.stored.unconfirmed_ids.contains(&peer_id) {
            let ticket = self
                .tickets
                .entry(peer_id)
                .or_insert_with(|| reader.request_token());
            reader.is_confirmed(*ticket).then_some(())?;
            self.tickets.remove(&peer_id);
            self.stored.unconfirmed_ids.remove(&peer_id);
        }
        Some(
            self.stored
                .links
                .get(&peer_id)
                .map(Link::summarize)
                .unwrap_or_default(),
        )
    }

    pub fn apply_summary(
        &mut self,
        summary: &LinkSummary,
        own: &Identity,
        peer_id: DeviceId,
        roster: &Roster,
        context: &mut Context,
    ) {
        let identity_secret = self.get_identity_secret(own, peer_id, roster).clone();
        let link = self.stored.links.entry(peer_id).or_default();
        let now = context.timers.get_now();
        let update = link.apply_summary(summary, &identity_secret, now, &mut context.rng);
        if update.has_new_key {
            self.keyring = None;
            self.record_change(peer_id, Duration::ZERO, context);
        } else if update.has_switched {
            let delay = context.timing.draw_ack_delay(&mut context.rng);
            self.record_change(peer_id, delay, context);
        }
        if update.has_superseded {
            let retention = context.timing.get_key_retention();
            context
                .timers
                .restart(Timer::KeyErasure(peer_id), retention);
        }
    }

    /// Starts a key exchange if one is due. It runs when the peer was heard from, so a group in
    /// which nothing happens stays silent.
    pub fn offer_key(&mut self, own_id: DeviceId, peer_id: DeviceId, context: &mut Context) {
        let (now, link) = (context.timers.get_now(), self.stored.links.get(&peer_id));
        if own_id < peer_id && link.is_none_or(|link| link.is_offer_due(now, context.timing)) {
            let link = self.stored.links.entry(peer_id).or_default();
            link.start_offer(now, &mut context.rng);
            context.timers.start(Timer::Status(peer_id), Duration::ZERO);
        }
    }

    /// Erases the keys that no cell needs. All mailboxes are drained.
    pub fn erase_keys(&mut self, group: &Group, context: &mut Context) {
        let is_needed = |peer_id: &DeviceId| group.peers.contains_key(peer_id);
        if !self.stored.links.keys().all(is_needed) {
            self.stored.links.retain(|peer_id, _| is_needed(peer_id));
            self.stored.unconfirmed_ids.retain(is_needed);
            self.keyring = None;
        }
        for peer_id in group.iterate_peer_ids() {
            if context.timers.take_expired(Timer::KeyErasure(peer_id))
                && let Some(link) = self.stored.links.get_mut(&peer_id)
            {
                link.erase_superseded_keys();
                self.keyring = None;
            }
        }
    }

    fn record_change(&mut self, peer_id: DeviceId, status_delay: Duration, context: &mut Context) {
        self.stored.unconfirmed_ids.insert(peer_id);
        self.tickets.remove(&peer_id);
        context.timers.start(Timer::Status(peer_id), status_delay);
    }

    fn get_identity_secret(
        &mut self,
        own: &Identity,
        peer_id: DeviceId,
        roster: &Roster,
    ) -> &Secret {
        let derive = || {
            own.derive_shared_secret(
                roster
                    .get_public_identity(peer_id)
                    .expect("a peer is listed"),
            )
        };
        let entry = self.identity_secrets.entry((own.device_id, peer_id));
        entry.or_insert_with(derive)
    }

    fn build_keyring(
        &mut self,
        owner: &Identity,
        epoch: u64,
        roster: &Roster,
    ) -> Vec<(DeviceId, CellKey)> {
        let mut keys = Vec::new();
        let members = roster.iterate_members_of(epoch);
        for (peer_id, _) in members.filter(|&(id, _)| id != owner.device_id) {
            let create_entry = |secret: &Secret| (peer_id, CellKey::new(secret, owner.device_id));
            let link = self.stored.links.get(&peer_id);
            keys.extend(
                link.into_iter()
                    .flat_map(Link::iterate_secrets)
                    .map(create_entry),
            );
            keys.push(create_entry(
                self.get_identity_secret(owner, peer_id, roster),
            ));
        }
        keys
    }
}
