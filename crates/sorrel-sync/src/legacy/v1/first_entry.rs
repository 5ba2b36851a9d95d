//! The entry that starts the roster log of a group of version 1.
//!
//! Its slot derives from the group's first roster entry, which removed devices know too. So a device
//! follows the first entry whose author its own roster has as a member.

use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::signature::Signature;
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};

use super::ImportInputs;
use super::backlog::Backlog;
use super::roster::{Change as OldChange, Entry, Roster as OldRoster};
use crate::base::identity::{DeviceId, Identity, MAX_NAME_BYTES, PublicIdentity, Secret};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::storage::StorageResult;
use crate::roster::membership::get_slot_value;
use crate::roster::{Change, GroupId, Member, Members, Roster, SealedSecret, Slot, Welcome};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Most removed devices that the entry names. With them the largest group still fits a slot.
const MAX_REMOVED_COUNT: usize = 64;

/// Leaves room for the signature and the slot's encryption.
const MAX_ENTRY_BYTES: usize = SLOT_BYTES - 128;

/// The additions in one overflow slot. They fit it with names of `MAX_NAME_BYTES`.
pub(super) const OVERFLOW_SLOT_ADDITIONS: usize = 32;

/// Most overflow slots that are read for one entry.
const MAX_OVERFLOW_SLOT_COUNT: u32 = 64;

/// Proposes the first epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct FirstEntry {
    author: DeviceId,
    /// The additions that lead from the author back to the founder, for members that lack them. Those
    /// that do not fit are in the overflow slots.
    additions: Vec<Entry>,
    members: Vec<PublicIdentity>,
    removed_ids: Vec<DeviceId>,
    secret: SealedSecret,
}

/// A decoded [`FirstEntry`] whose author is not verified yet.
pub(super) struct UnverifiedEntry {
    entry: FirstEntry,
    signature: Signature,
    digest: [u8; 32],
    /// This device's roster, with the additions that the entry has brought.
    pub old_roster: OldRoster,
    /// The index of the next overflow slot, and its read.
    overflow_index: u32,
    overflow_read: Option<Requests>,
}

/// A verified proposal for epoch 0.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FirstEpoch {
    pub author: DeviceId,
    pub members: Members,
    pub removed_ids: Vec<DeviceId>,
    /// `removed_ids` has every device that the author knows to be removed.
    pub has_all_removals: bool,
    /// `None` unless this device is one of `members`.
    pub welcome: Option<Welcome>,
}

impl FirstEntry {
    pub(super) fn derive_slot(backlog: &Backlog, attempt: u32) -> Slot {
        Slot::for_entry(&derive_group_secret(backlog), attempt)
    }

    /// Returns the members of `roster` that `author_id` proposes. Concurrent additions could exceed
    /// [`MAX_GROUP_DEVICES`] in version 1.
    pub(super) fn select_members(author_id: DeviceId, roster: &Roster) -> Members {
        let mut members = roster.copy_members(0);
        let peer_ids = Vec::from_iter(members.keys().copied().filter(|&id| id != author_id));
        for peer_id in peer_ids.iter().skip(MAX_GROUP_DEVICES - 1) {
            members.remove(peer_id);
        }
        members
    }

    /// Returns the claims of the overflow slots, and the value with which `author` then claims `slot`.
    ///
    /// The overflow slots derive from the entry, so no other device can claim them first.
    pub(super) fn propose(
        author: &Identity,
        (backlog, roster): (&Backlog, &Roster),
        (members, secret): (&Members, &Secret),
        slot: &Slot,
    ) -> (Requests, SlotValue) {
        let old_roster = OldRoster::from_stored(backlog.entries.clone());
        let mut entry = Self {
            author: author.device_id,
            additions: old_roster.list_additions(author.device_id),
            secret: SealedSecret::new(secret, members),
            members: (members.values())
                .map(|member| member.public_identity.clone())
                .collect(),
            removed_ids: (roster.iterate_listings())
                .filter_map(|(device_id, listing)| listing.end_epoch.map(|_| device_id))
                .take(MAX_REMOVED_COUNT)
                .collect(),
        };
        let mut overflow = Vec::new();
        while codec::get_encoded_size(&entry) > MAX_ENTRY_BYTES
            && let Some(addition) = entry.additions.pop()
        {
            overflow.push(addition);
        }
        let (digest, mut claims) = (slot.derive_digest(&entry), Requests::default());
        for (index, additions) in (0..).zip(overflow.chunks(OVERFLOW_SLOT_ADDITIONS)) {
            let slot = derive_overflow_slot(digest, index);
            let claim = WriteOperation::ClaimSlot(slot.seal(&additions));
            claims.push(&slot.get_address(), claim);
        }
        (
            claims,
            slot.seal(&(entry, author.signing_key.sign(&digest))),
        )
    }
}

impl UnverifiedEntry {
    pub fn open(value: &SlotValue, slot: &Slot, backlog: &Backlog) -> Option<Self> {
        let (mut entry, signature): (FirstEntry, Signature) = slot.open(value)?;
        let digest = slot.derive_digest(&entry);
        let mut opened = Self {
            old_roster: OldRoster::from_stored(backlog.entries.clone()),
            entry: FirstEntry {
                additions: Vec::new(),
                members: std::mem::take(&mut entry.members),
                removed_ids: std::mem::take(&mut entry.removed_ids),
                ..entry
            },
            signature,
            digest,
            overflow_index: 0,
            overflow_read: None,
        };
        opened.merge_additions(entry.additions);
        Some(opened)
    }

    /// Reads overflow slots until the author is known. Returns whether that has ended.
    pub fn read_overflow(&mut self, context: &mut Context) -> bool {
        while (self.old_roster.get_public_identity(self.entry.author)).is_none()
            && self.overflow_index < MAX_OVERFLOW_SLOT_COUNT
        {
            let slot = derive_overflow_slot(self.digest, self.overflow_index);
            let build_read = || Requests::new(&slot.get_address(), WriteOperation::ReadSlot);
            let Some(mut responses) = self
                .overflow_read
                .get_or_insert_with(build_read)
                .poll(context)
            else {
                return false;
            };
            (self.overflow_index, self.overflow_read) = (self.overflow_index + 1, None);
            let value = responses.pop().and_then(get_slot_value);
            let Some(additions) = value.and_then(|value| slot.open(&value)) else {
                break;
            };
            self.merge_additions(additions);
        }
        true
    }

    /// Merges `additions`, and the earlier ones whose authors were unknown.
    fn merge_additions(&mut self, mut additions: Vec<Entry>) {
        additions.retain(|addition| matches!(addition.change, OldChange::Add(_)));
        // The founder's addition comes last in the entry.
        self.entry.additions.extend(additions.into_iter().rev());
        (self.old_roster).merge_unordered_entries(&self.entry.additions);
    }

    /// Returns `None` unless a device of the group has signed the entry, and it is well formed.
    pub fn verify(&self, identity: &Identity, backlog: &Backlog) -> Option<FirstEpoch> {
        let entry = &self.entry;
        let author_key = (self.old_roster.get_public_identity(entry.author)?).verifying_key;
        let is_valid = author_key.verify(&self.digest, &self.signature)
            && entry.members.len() <= MAX_GROUP_DEVICES
            && (entry.members.iter())
                .all(|public_identity| public_identity.name.len() <= MAX_NAME_BYTES);
        is_valid.then_some(())?;

        let members = entry.members.iter().map(|public_identity| {
            (
                public_identity.derive_device_id(),
                Member::new(public_identity.clone(), true),
            )
        });
        let (members, mut welcome) = (Members::from_iter(members), None);
        if members.contains_key(&identity.device_id) {
            welcome = Some(Welcome {
                group_id: derive_group_id(backlog),
                epoch: 0,
                secret: entry.secret.open(identity, &members)?,
                members: members.values().cloned().collect(),
            });
        }
        Some(FirstEpoch {
            author: entry.author,
            members,
            removed_ids: entry.removed_ids.clone(),
            has_all_removals: entry.removed_ids.len() < MAX_REMOVED_COUNT,
            welcome,
        })
    }
}

impl FirstEpoch {
    /// Returns the epoch of a `welcome` that the member `author` has signed.
    pub fn from_welcome(author: DeviceId, welcome: Welcome) -> Self {
        let members = welcome.members.iter().cloned();
        Self {
            author,
            members: members
                .map(|member| (member.public_identity.derive_device_id(), member))
                .collect(),
            removed_ids: Vec::new(),
            has_all_removals: false,
            welcome: Some(welcome),
        }
    }

    pub fn get_secret(&self) -> Option<&Secret> {
        Some(&self.welcome.as_ref()?.secret)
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
                // This device may be a backup from before the removal of one that the entry lacks.
                None if is_listed || !self.has_all_removals => {}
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
                inputs.completeness.discard_imported_heads();
                Ok(())
            }
        }
    }
}

pub(super) fn derive_group_id(backlog: &Backlog) -> GroupId {
    let group_secret = derive_group_secret(backlog);
    GroupId(derive_bytes("imported group id", &[&group_secret.0]))
}

fn derive_group_secret(backlog: &Backlog) -> Secret {
    let creation = codec::encode(&backlog.entries[0]);
    Secret(derive_bytes("imported group", &[&creation]))
}

fn derive_overflow_slot(entry_digest: [u8; 32], index: u32) -> Slot {
    Slot::for_entry(&Secret(entry_digest), index)
}
