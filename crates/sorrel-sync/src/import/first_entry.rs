//! The entry that starts the roster log of a group of version 1.
//!
//! Its slot derives from the group's first roster entry, which removed devices know too. So a device
//! follows the first entry whose author its own roster has as a member.

use std::collections::VecDeque;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::signature::Signature;
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};

use super::ImportInputs;
use super::backlog::Backlog;
use super::roster::{Change as OldChange, Entry, Roster as OldRoster};
use crate::context::Context;
use crate::database::Database;
use crate::identity::{DeviceId, Identity, MAX_NAME_BYTES, PublicIdentity, Secret};
use crate::request::Requests;
use crate::roster::{
    Change, ChangeId, Epoch, GroupId, MAX_GROUP_DEVICES, Member, Members, Roster, SealedSecret,
    Slot, Welcome, WelcomeWrites,
};
use crate::storage::{MemoryStorage, StorageResult};

/// Most removed devices that the entry names. With them the largest group still fits a slot.
const MAX_REMOVED_COUNT: usize = 64;

/// Leaves room for the signature and the slot's encryption.
const MAX_ENTRY_BYTES: usize = SLOT_BYTES - 128;

/// Proposes the first epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct FirstEntry {
    author: DeviceId,
    /// The additions that lead from the author back to the founder, for members that lack them.
    additions: Vec<Entry>,
    members: Vec<PublicIdentity>,
    removed_ids: Vec<DeviceId>,
    secret: SealedSecret,
}

/// A well-formed [`FirstEntry`].
pub(super) struct FirstEpoch {
    author: DeviceId,
    /// The author is a member. That includes one whose removal this device has only decided, because
    /// no other member knows of that.
    pub is_followed: bool,
    members: Members,
    removed_ids: Vec<DeviceId>,
    /// `None` unless this device is one of `members`.
    welcome: Option<Welcome>,
}

impl FirstEntry {
    pub(super) fn derive_slot(backlog: &Backlog, attempt: u32) -> Slot {
        Slot::for_entry(&derive_group_secret(backlog), attempt)
    }

    /// Returns the value with which `author` claims `slot` for the members of `roster`.
    pub(super) fn propose(
        author: &Identity,
        (backlog, roster): (&Backlog, &Roster),
        secret: &Secret,
        slot: &Slot,
    ) -> SlotValue {
        // Concurrent additions could exceed the limit in version 1.
        let (mut members, author_id) = (roster.copy_members(0), author.device_id);
        let peer_ids = Vec::from_iter(members.keys().copied().filter(|&id| id != author_id));
        for peer_id in peer_ids.iter().skip(MAX_GROUP_DEVICES - 1) {
            members.remove(peer_id);
        }
        let mut entry = Self {
            author: author_id,
            additions: OldRoster::from_stored(backlog.entries.clone()).list_additions(author_id),
            secret: SealedSecret::new(secret, &members),
            members: members
                .into_values()
                .map(|member| member.public_identity)
                .collect(),
            removed_ids: (roster.iterate_listings())
                .filter_map(|(device_id, listing)| listing.end_epoch.map(|_| device_id))
                .take(MAX_REMOVED_COUNT)
                .collect(),
        };
        while codec::get_encoded_size(&entry) > MAX_ENTRY_BYTES && entry.additions.pop().is_some() {
        }
        let signature = author.signing_key.sign(&slot.derive_digest(&entry));
        slot.seal(&(entry, signature))
    }
}

impl FirstEpoch {
    /// Returns `None` unless a device of the group has signed `value`.
    pub fn open(
        value: &SlotValue,
        slot: &Slot,
        identity: &Identity,
        backlog: &Backlog,
    ) -> Option<Self> {
        let (mut entry, signature): (FirstEntry, Signature) = slot.open(value)?;
        let digest = slot.derive_digest(&entry);
        let mut old_roster = OldRoster::from_stored(backlog.entries.clone());
        (entry.additions).retain(|addition| matches!(addition.change, OldChange::Add(_)));
        old_roster.merge_unordered_entries(&entry.additions);
        let author_key = old_roster.get_public_identity(entry.author)?.verifying_key;
        let is_valid = author_key.verify(&digest, &signature)
            && entry.members.len() <= MAX_GROUP_DEVICES
            && (entry.members.iter())
                .all(|public_identity| public_identity.name.len() <= MAX_NAME_BYTES);
        is_valid.then_some(())?;

        let public_identities = entry.members.into_iter();
        let members = public_identities.map(|public_identity| {
            (
                public_identity.derive_device_id(),
                Member::new(public_identity, true),
            )
        });
        let (members, mut welcome) = (Members::from_iter(members), None);
        if members.contains_key(&identity.device_id) {
            let group_secret = derive_group_secret(backlog);
            welcome = Some(Welcome {
                group_id: GroupId(derive_bytes("imported group id", &[&group_secret.0])),
                epoch: 0,
                secret: entry.secret.open(identity, &members)?,
                members: members.values().cloned().collect(),
            });
        }
        Some(Self {
            author: entry.author,
            is_followed: old_roster.is_member(entry.author),
            members,
            removed_ids: entry.removed_ids,
            welcome,
        })
    }

    pub fn iterate_member_ids(&self) -> impl Iterator<Item = DeviceId> {
        self.members.keys().copied()
    }

    /// Returns the steps that this device completes, in order, before it follows or skips the epoch.
    pub fn build_steps(
        &self,
        identity: &Identity,
        context: &mut Context,
    ) -> StorageResult<VecDeque<Requests>> {
        match (self.is_followed, &self.welcome) {
            (true, _) => Ok([self.build_welcomes(identity.device_id)].into()),
            (false, Some(welcome)) => self.build_author_removal(welcome, identity, context),
            (false, None) => Ok(VecDeque::new()),
        }
    }

    /// Removes the author from the log that it has started. It may have missed its removal, and would
    /// otherwise report `synced` for a group that no member writes to.
    fn build_author_removal(
        &self,
        welcome: &Welcome,
        identity: &Identity,
        context: &mut Context,
    ) -> StorageResult<VecDeque<Requests>> {
        let database: &mut Database = &mut Database::new(MemoryStorage::default());
        let mut roster = Roster::default();
        roster.start(welcome.clone(), database)?;
        let (epoch, slot) = (Epoch::load(0, database)?, roster.get_next_slot(database)?);
        let change = (ChangeId(context.rng.random()), Change::Remove(self.author));
        let value = roster.propose(identity, change, &Secret(context.rng.random()), &slot);
        let steps = value.map(|value| {
            let mailbox = roster.derive_address(&epoch, self.author);
            [
                Requests::new(&slot.get_address(), WriteOperation::ClaimSlot(value)),
                Requests::new(&mailbox, WriteOperation::Seal),
            ]
        });
        Ok(steps.into_iter().flatten().collect())
    }

    /// Returns the welcomes that the device `own_id` claims: those of all other members, if it is the
    /// author. A member whose roster bootstrap was never uploaded, or a backup from before its addition,
    /// cannot find the first slot.
    fn build_welcomes(&self, own_id: DeviceId) -> Requests {
        let mut requests = Requests::default();
        for (
            &device_id,
            Member {
                public_identity, ..
            },
        ) in &self.members
        {
            if let Some(welcome) = &self.welcome
                && self.author == own_id
                && device_id != own_id
            {
                WelcomeWrites::new(welcome, public_identity).push_to(&mut requests);
            }
        }
        requests
    }

    /// Starts the log, and queues the changes of this device's roster that the entry lacks.
    pub fn apply(
        self,
        own_id: DeviceId,
        inputs: &mut ImportInputs,
        context: &mut Context,
    ) -> StorageResult {
        let (mut removals, mut additions, mut devices) = (Vec::new(), Vec::new(), Vec::new());
        for (device_id, listing) in inputs.roster.iterate_listings() {
            let (public_identity, is_listed) = (
                &listing.member.public_identity,
                self.members.contains_key(&device_id),
            );
            let is_removed = !is_listed && self.removed_ids.contains(&device_id);
            devices.push((
                public_identity.clone(),
                listing.end_epoch.is_none() && !is_removed,
            ));
            match listing.end_epoch {
                _ if is_removed || device_id == own_id => {}
                Some(_) => removals.push(Change::Remove(device_id)),
                None if is_listed => {}
                None => additions.push(Change::Add {
                    public_identity: public_identity.clone(),
                    may_change_roster: true,
                }),
            }
        }
        (inputs.changes).push_imported([removals, additions].concat(), own_id, context);
        match self.welcome {
            Some(welcome) => inputs.roster.start(welcome, &mut context.database),
            // Unless it is removed, the device waits until a member that knows it adds it again. What
            // the others send until then is its history.
            None => {
                inputs.roster.list_imported_devices(devices.into_iter());
                inputs.history.forget_heads();
                Ok(())
            }
        }
    }
}

fn derive_group_secret(backlog: &Backlog) -> Secret {
    let creation = codec::encode(&backlog.entries[0]);
    Secret(derive_bytes("imported group", &[&creation]))
}
