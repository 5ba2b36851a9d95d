//! The roster log as far as this device has read it: its epochs, their members and their mailboxes.

mod departure;
mod entry;
pub(crate) mod group;
pub(crate) mod membership;
pub(crate) mod replay;
mod slot;
mod transition;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sorrel_wire::slot::SlotValue;
use sorrel_wire::{ReadProof, WriteKey, WriteSecret};

pub use self::entry::ChangeId;
pub(crate) use self::entry::{
    Change, Entry, GroupId, Member, Members, SealedSecret, SealedWelcome, Welcome,
};
pub(crate) use self::slot::{
    Slot, WelcomeWrites, derive_fork_signal, derive_welcome_signal_key, open_reservation_note,
    open_welcome, seal_reservation,
};
pub(crate) use self::transition::{Transition, store_inherited};
use crate::base::database::{Cached, Database, Direction, Key, Singleton, Table};
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, Identity, MAX_NAME_BYTES, PublicIdentity, Secret};
use crate::base::storage::StorageResult;
use crate::transport::session::Address;

#[derive(Default)]
pub(crate) struct Roster(Cached<StoredRoster>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRoster {
    group_id: GroupId,
    /// `None` until the device is in a group.
    position: Option<LogPosition>,
    /// The oldest epoch that this device knows.
    first_epoch: u64,
    /// The previous epoch's mailboxes are sealed, and a new member has its welcome.
    is_finished: bool,
    /// A device that has left knows the secret, so the epoch is replaced as soon as that cannot fork the log.
    is_secret_exposed: bool,
    is_forked: bool,
    /// Every member of the known epochs.
    listings: BTreeMap<DeviceId, Listing>,
    /// Authors that were removed before those epochs. Members pass their public identities on.
    former_public_identities: BTreeMap<DeviceId, PublicIdentity>,
}

/// Names the slot of the next entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub epoch: u64,
    attempt: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub member: Member,
    pub first_epoch: u64,
    /// The first epoch without it.
    pub end_epoch: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub number: u64,
    /// Zeros in the epoch that has removed this device.
    secret: Secret,
    /// The entry that began it, and its attempt number. `None` in the oldest known epoch.
    pub entry: Option<(u32, Entry)>,
}

impl Roster {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.0
            .transfer_state(database, Singleton::Roster, direction)
    }

    pub fn get_position(&self) -> Option<LogPosition> {
        self.0.position
    }

    pub fn get_epoch(&self) -> Option<u64> {
        Some(self.0.position?.epoch)
    }

    pub fn get_first_epoch(&self) -> u64 {
        self.0.first_epoch
    }

    pub fn get_group_id(&self) -> GroupId {
        self.0.group_id
    }

    pub fn is_finished(&self) -> bool {
        self.0.is_finished
    }

    pub fn is_secret_exposed(&self) -> bool {
        self.0.is_secret_exposed
    }

    pub fn is_forked(&self) -> bool {
        self.0.is_forked
    }

    pub fn mark_finished(&mut self) {
        self.0.is_finished = true;
    }

    pub fn mark_forked(&mut self) {
        self.0.is_forked = true;
    }

    pub fn get_listing(&self, device_id: DeviceId) -> Option<&Listing> {
        self.0.listings.get(&device_id)
    }

    pub fn get_public_identity(&self, device_id: DeviceId) -> Option<&PublicIdentity> {
        let public_identity = self
            .get_listing(device_id)
            .map(|listing| &listing.member.public_identity);
        public_identity.or_else(|| self.0.former_public_identities.get(&device_id))
    }

    /// Returns the ID under which `device_id` and its copies count as one holder.
    pub fn get_holder_id(&self, device_id: DeviceId) -> DeviceId {
        self.get_listing(device_id)
            .map_or(device_id, |listing| listing.member.holder_id)
    }

    /// Returns whether a copy of `device_id` has joined, so that its storage may be gone.
    pub fn has_copy(&self, device_id: DeviceId) -> bool {
        let mut listings = self.0.listings.values();
        listings.any(|listing| listing.member.previous_id == Some(device_id))
    }

    /// Returns whether `device_id` has joined as the copy of a member.
    pub fn is_copy(&self, device_id: DeviceId) -> bool {
        (self.get_listing(device_id)).is_some_and(|listing| listing.member.previous_id.is_some())
    }

    /// Returns whether `author` is `device_id`, or a known earlier ID of its storage.
    pub fn may_have_signed_as(&self, device_id: DeviceId, author: DeviceId) -> bool {
        let get_previous_id = |&id: &DeviceId| self.get_listing(id)?.member.previous_id;
        // The welcome of a modified member can have a cycle.
        let mut ids =
            std::iter::successors(Some(device_id), get_previous_id).take(self.0.listings.len() + 1);
        ids.any(|id| id == author) || self.get_holder_id(device_id) == author
    }

    pub fn is_member(&self, device_id: DeviceId) -> bool {
        self.get_listing(device_id)
            .is_some_and(|listing| listing.end_epoch.is_none())
    }

    pub fn was_member(&self, device_id: DeviceId, epoch: u64) -> bool {
        self.get_listing(device_id)
            .is_some_and(|listing| listing.includes(epoch))
    }

    /// Iterates over the members of `epoch` in ID order, so equal epochs give equal indexes.
    pub fn iterate_members_of(&self, epoch: u64) -> impl Iterator<Item = (DeviceId, &Member)> {
        self.iterate_listings()
            .filter(move |(_, listing)| listing.includes(epoch))
            .map(|(device_id, listing)| (device_id, &listing.member))
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = (DeviceId, &Member)> {
        self.iterate_members_of(u64::MAX)
    }

    pub fn iterate_listings(&self) -> impl Iterator<Item = (DeviceId, &Listing)> {
        let listings = self.0.listings.iter();
        listings.map(|(&device_id, listing)| (device_id, listing))
    }

    /// Returns the identity under which this device reads and writes the log: a copy acts as its
    /// original until its own entry applies.
    pub fn find_acting_identity<'a>(&self, identities: &'a Identities) -> Option<&'a Identity> {
        identities.find_newest(|device_id| self.get_listing(device_id).is_some())
    }

    pub fn has_removed(&self, identities: &Identities) -> bool {
        self.find_acting_identity(identities)
            .is_some_and(|identity| !self.is_member(identity.device_id))
    }

    /// Returns whether the public identity is new.
    pub fn add_former_public_identity(&mut self, public_identity: PublicIdentity) -> bool {
        let device_id = public_identity.derive_device_id();
        let is_new = self.get_public_identity(device_id).is_none()
            && public_identity.name.len() <= MAX_NAME_BYTES;
        if is_new {
            self.0
                .former_public_identities
                .insert(device_id, public_identity);
        }
        is_new
    }

    /// Lists the devices of a version 1 roster, each with whether it is a member, until the log starts.
    pub fn list_imported_devices(&mut self, devices: impl Iterator<Item = (PublicIdentity, bool)>) {
        let listings = devices.map(|(public_identity, is_member)| {
            let member = Member::new(public_identity, true);
            let end_epoch = (!is_member).then_some(0);
            (
                member.holder_id,
                Listing {
                    member,
                    first_epoch: 0,
                    end_epoch,
                },
            )
        });
        self.0.listings = listings.collect();
        self.0.is_finished = true;
    }

    /// Starts the log at an epoch that is finished: a new group's, or that of a welcome.
    pub fn start(&mut self, welcome: Welcome, database: &mut Database) -> StorageResult {
        self.0.group_id = welcome.group_id;
        self.0.first_epoch = welcome.epoch;
        self.0.is_finished = true;
        for (device_id, listing) in std::mem::take(&mut self.0.listings) {
            self.0
                .former_public_identities
                .insert(device_id, listing.member.public_identity);
        }
        let members = welcome.members.into_iter();
        let members = members.map(|member| (member.public_identity.derive_device_id(), member));
        let epoch = Epoch {
            number: welcome.epoch,
            secret: welcome.secret,
            entry: None,
        };
        self.push_epoch(&epoch, members.collect(), database)
    }

    pub fn get_next_slot(&self, database: &mut Database) -> StorageResult<Slot> {
        let position = self.0.position.expect("the device is in a group");
        Ok(Epoch::load(position.epoch, database)?.get_slot(position.attempt))
    }

    /// Returns the value with which `author` claims the next slot, or `None` if it may not make the
    /// change.
    pub fn propose(
        &self,
        author: &Identity,
        change: (ChangeId, Change),
        next_secret: &Secret,
        slot: &Slot,
    ) -> Option<SlotValue> {
        let members = change
            .1
            .apply(author.device_id, self.copy_members(u64::MAX))?;
        Some(slot.seal(&Entry::sign(author, change, slot, next_secret, &members)))
    }

    /// Applies the value of the next slot, and returns its entry. An invalid one only advances the
    /// attempt number.
    pub fn apply_value(
        &mut self,
        value: &SlotValue,
        identities: &Identities,
        database: &mut Database,
    ) -> StorageResult<Option<Entry>> {
        let position = self.0.position.expect("the device is in a group");
        let slot = self.get_next_slot(database)?;
        let Some((entry, members, secret)) =
            self.open_entry(position.epoch, &slot, value, identities)
        else {
            let attempt = position.attempt + 1;
            self.0.position = Some(LogPosition {
                attempt,
                ..position
            });
            return Ok(None);
        };
        self.0.is_finished = false;
        self.0.is_secret_exposed = matches!(entry.body.change, Change::Leave);
        let epoch = Epoch {
            number: position.epoch + 1,
            secret: secret.unwrap_or(Secret([0; 32])),
            entry: Some((position.attempt, entry.clone())),
        };
        self.push_epoch(&epoch, members, database)?;
        Ok(Some(entry))
    }

    /// Returns the slot and the value of the welcome that finishes `epoch`, if it has added a device.
    pub fn build_welcome(
        &self,
        epoch: &Epoch,
        database: &mut Database,
    ) -> StorageResult<Option<WelcomeWrites>> {
        let Some(Change::Add {
            public_identity, ..
        }) = epoch.entry.as_ref().map(|(_, entry)| &entry.body.change)
        else {
            return Ok(None);
        };
        self.build_welcome_for(public_identity, epoch, database)
            .map(Some)
    }

    /// Returns the slot and the value of the welcome of `public_identity`, which `epoch` has added.
    pub fn build_welcome_for(
        &self,
        public_identity: &PublicIdentity,
        epoch: &Epoch,
        database: &mut Database,
    ) -> StorageResult<WelcomeWrites> {
        let welcome = self.create_welcome(epoch);
        let max_bytes = WelcomeWrites::count_spare_bytes(&welcome);
        let transitions = self.list_transitions(epoch.number, max_bytes, database)?;
        Ok(WelcomeWrites::new(&welcome, &transitions, public_identity))
    }

    pub fn create_welcome(&self, epoch: &Epoch) -> Welcome {
        let members = self.iterate_members_of(epoch.number);
        Welcome {
            group_id: self.0.group_id,
            epoch: epoch.number,
            secret: epoch.secret.clone(),
            members: members.map(|(_, member)| member.clone()).collect(),
        }
    }

    pub fn derive_address(&self, epoch: &Epoch, device_id: DeviceId) -> Address {
        let public_identity = self
            .get_public_identity(device_id)
            .expect("the owner is listed");
        let write_key = epoch.derive_write_key(device_id, public_identity);
        Address::new(write_key, Some(epoch.number))
    }

    /// Returns the entry that follows `epoch` if `value` is a valid one, its members, and its secret
    /// unless it removes this device.
    pub fn open_entry(
        &self,
        epoch: u64,
        slot: &Slot,
        value: &SlotValue,
        identities: &Identities,
    ) -> Option<(Entry, Members, Option<Secret>)> {
        let entry: Entry = slot.open(value)?;
        let members = entry.verify(slot, self.copy_members(epoch))?;
        let acting_identity = identities.find_newest(|id| self.was_member(id, epoch))?;
        let candidates = [identities.get_current(), acting_identity];
        let mut candidates = candidates.into_iter();
        let secret = match candidates.find(|identity| members.contains_key(&identity.device_id)) {
            Some(identity) => Some(entry.open_secret(identity, &members)?),
            None => None,
        };
        Some((entry, members, secret))
    }

    fn push_epoch(
        &mut self,
        epoch: &Epoch,
        members: Members,
        database: &mut Database,
    ) -> StorageResult {
        let stored = &mut *self.0;
        stored.position = Some(LogPosition {
            epoch: epoch.number,
            attempt: 0,
        });
        for (device_id, listing) in &mut stored.listings {
            if !members.contains_key(device_id) {
                listing.end_epoch.get_or_insert(epoch.number);
            }
        }
        for (device_id, member) in members {
            let listing = stored.listings.get(&device_id);
            if listing.is_none_or(|listing| listing.end_epoch.is_some()) {
                let listing = Listing {
                    member,
                    first_epoch: epoch.number,
                    end_epoch: None,
                };
                stored.listings.insert(device_id, listing);
                stored.former_public_identities.remove(&device_id);
            }
        }
        database.put(Epoch::get_key(epoch.number), epoch)
    }

    pub fn copy_members(&self, epoch: u64) -> Members {
        let members = self.iterate_members_of(epoch);
        members.map(|(id, member)| (id, member.clone())).collect()
    }
}

impl Listing {
    fn includes(&self, epoch: u64) -> bool {
        self.first_epoch <= epoch && self.end_epoch.is_none_or(|end_epoch| epoch < end_epoch)
    }
}

impl Epoch {
    pub fn load(number: u64, database: &mut Database) -> StorageResult<Self> {
        database.get_required(Self::get_key(number))
    }

    /// Returns a slot for the entry that follows this epoch.
    pub fn get_slot(&self, attempt: u32) -> Slot {
        Slot::for_entry(&self.secret, attempt)
    }

    pub fn get_ticket_slot(&self, owner_id: DeviceId, index: u32) -> Slot {
        Slot::for_ticket(&self.secret, owner_id, index)
    }

    pub fn get_snapshot_slot(&self, removed_id: DeviceId) -> Slot {
        Slot::for_marker_snapshot(&self.secret, removed_id)
    }

    pub fn prove_ownership(&self, identity: &Identity) -> ReadProof {
        let (blinding, write_secret) = self.derive_mailbox_secrets(identity.device_id);
        identity.prove_ownership(&blinding, write_secret)
    }

    fn derive_write_key(&self, owner_id: DeviceId, public_identity: &PublicIdentity) -> WriteKey {
        let (blinding, write_secret) = self.derive_mailbox_secrets(owner_id);
        write_secret.derive_write_key(&public_identity.derive_reader_key(&blinding))
    }

    fn derive_mailbox_secrets(&self, device_id: DeviceId) -> (Secret, WriteSecret) {
        let write_secret = WriteSecret(self.secret.derive("write secret", &device_id.0).0);
        (
            self.secret.derive("reader blinding", &device_id.0),
            write_secret,
        )
    }

    fn get_key(number: u64) -> Key {
        Key::new(Table::Epoch).with_integer(number)
    }
}
