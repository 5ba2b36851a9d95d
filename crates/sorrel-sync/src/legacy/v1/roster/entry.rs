//! The signed entries of a version 1 roster.

use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::signature::Signature;
use sorrel_wire::{codec, define_opaque_bytes};

use super::MAX_ENTRIES_PER_AUTHOR;
use crate::base::identity::{DeviceId, Identity, MAX_NAME_BYTES, PublicIdentity};
use crate::base::record::{MAX_SEQ, Position};

/// Most heads in a cutoff: half for branches, and half for the ends of runs of orphans.
const MAX_CUTOFF_HEADS: usize = 128;

define_opaque_bytes! {
    /// A hash of an entry's author and change.
    #[derive(Copy)]
    pub(crate) struct EntryId(16);
}

/// A signed roster change.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub author: DeviceId,
    pub change: Change,
    signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Creates the group. The public identity is the author's.
    Create(PublicIdentity),
    /// Adds a device.
    Add(PublicIdentity),
    /// Removes a device and voids what it wrote, apart from what the cutoff keeps.
    Remove(Cutoff),
    /// Keeps more of what a removed device wrote: the author had accepted it before it learned of
    /// the removal, so every member must.
    Keep(Cutoff),
}

/// What stays valid of a removed device's records and roster entries.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cutoff {
    pub target: DeviceId,
    /// These records and their predecessors stay deliverable.
    pub heads: Vec<Position>,
    /// The cutoff's author holds the stream without a gap up to this sequence number.
    pub contiguous_seq: u64,
    /// Members report `waiting` for the records through here. Later ones may exist nowhere.
    pub awaited_seq: u64,
    pub entry_ids: Vec<EntryId>,
    /// The number of entries that the cutoff's author claims to have had. It only selects which
    /// cycle is decided first.
    pub roster_length: usize,
}

impl Entry {
    pub fn sign(identity: &Identity, change: Change) -> Self {
        let digest = compute_digest(identity.device_id, &change);
        Self {
            author: identity.device_id,
            change,
            signature: identity.signing_key.sign(&digest),
        }
    }

    pub fn verify(&self, author_public_identity: &PublicIdentity) -> bool {
        let digest = compute_digest(self.author, &self.change);
        author_public_identity
            .verifying_key
            .verify(&digest, &self.signature)
    }

    /// Returns whether the entry's sizes and sequence numbers are ones that every device can store.
    pub fn is_within_limits(&self) -> bool {
        match &self.change {
            Change::Create(public_identity) | Change::Add(public_identity) => {
                public_identity.name.len() <= MAX_NAME_BYTES
            }
            Change::Remove(cutoff) | Change::Keep(cutoff) => {
                cutoff.heads.len() <= MAX_CUTOFF_HEADS
                    && cutoff.heads.iter().all(|head| head.seq <= MAX_SEQ)
                    && cutoff.entry_ids.len() <= MAX_ENTRIES_PER_AUTHOR
            }
        }
    }

    pub fn compute_id(&self) -> EntryId {
        let digest = compute_digest(self.author, &self.change);
        EntryId(derive_bytes("roster entry id", &[&digest]))
    }

    /// Returns the public identity of the device that this entry admits.
    pub fn get_public_identity(&self) -> Option<&PublicIdentity> {
        match &self.change {
            Change::Create(public_identity) | Change::Add(public_identity) => Some(public_identity),
            Change::Remove(_) | Change::Keep(_) => None,
        }
    }

    pub fn get_cutoff(&self) -> Option<&Cutoff> {
        match &self.change {
            Change::Remove(cutoff) | Change::Keep(cutoff) => Some(cutoff),
            Change::Create(_) | Change::Add(_) => None,
        }
    }

    /// Returns the device that this entry removes.
    pub fn get_removed_id(&self) -> Option<DeviceId> {
        match &self.change {
            Change::Remove(cutoff) => Some(cutoff.target),
            _ => None,
        }
    }
}

/// No group ID is signed, because a device's key is in one group only.
fn compute_digest(author: DeviceId, change: &Change) -> [u8; 32] {
    derive_bytes("roster entry", &[&codec::encode(&(author, change))])
}
