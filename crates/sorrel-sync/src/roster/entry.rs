//! The entries of the roster log, and the welcome of a new device.
//!
//! Whether an entry is valid depends only on the roster before it, so all members agree.

use std::collections::BTreeMap;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{AeadKey, TAG_BYTES};
use sorrel_wire::signature::Signature;
use sorrel_wire::{codec, define_opaque_bytes};

use super::slot::Slot;
use crate::base::identity::{
    AgreementKey, DeviceId, Identity, MAX_NAME_BYTES, PublicIdentity, Secret,
};
use crate::base::limits::MAX_GROUP_DEVICES;

/// Identifies a roster change, so that it applies once however often it is proposed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChangeId(pub [u8; 16]);

define_opaque_bytes! {
    /// Tells groups apart in the reservation of a link code.
    #[derive(Copy, Default)]
    pub(crate) struct GroupId(16);
}

/// The members of one epoch.
pub(crate) type Members = BTreeMap<DeviceId, Member>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Member {
    pub public_identity: PublicIdentity,
    pub may_change_roster: bool,
    /// The device of which this one is a copy.
    pub previous_id: Option<DeviceId>,
    /// The first device in that line of copies. Members that share it count as one holder.
    pub holder_id: DeviceId,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Only begins a new epoch.
    Empty,
    Add {
        public_identity: PublicIdentity,
        may_change_roster: bool,
    },
    Remove(DeviceId),
    /// Removes the author.
    Leave,
    /// Adds a copy of the author. In a full group it replaces the author, which the app must then have forced.
    Continue(PublicIdentity),
}

/// Begins an epoch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub body: EntryBody,
    signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EntryBody {
    pub author: DeviceId,
    pub change_id: ChangeId,
    pub change: Change,
    secret: SealedSecret,
}

/// The next epoch's secret, for its members only. The ephemeral key derives from the secret, so each
/// member can check that every other one gets the same.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealedSecret {
    ephemeral_key: [u8; 32],
    /// In the members' order.
    copies: Vec<[u8; 32]>,
}

/// What a new device needs to join.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub group_id: GroupId,
    pub epoch: u64,
    pub secret: Secret,
    pub members: Vec<Member>,
}

/// A [`Welcome`] that only the new device opens. Its slot is known to whoever has seen its public identity.
#[derive(Serialize, Deserialize)]
pub(crate) struct SealedWelcome {
    ephemeral_key: [u8; 32],
    ciphertext: Vec<u8>,
}

impl Member {
    pub fn new(public_identity: PublicIdentity, may_change_roster: bool) -> Self {
        Self {
            holder_id: public_identity.derive_device_id(),
            public_identity,
            may_change_roster,
            previous_id: None,
        }
    }
}

impl Change {
    /// Returns the members after `author` has made this change, or `None` if it may not.
    pub fn apply(&self, author: DeviceId, mut members: Members) -> Option<Members> {
        let author_member = members.get(&author)?.clone();
        let new_member = match self {
            Self::Add { .. } | Self::Remove(_) if !author_member.may_change_roster => return None,
            Self::Add { .. } if members.len() >= MAX_GROUP_DEVICES => return None,
            Self::Empty => None,
            Self::Add {
                public_identity,
                may_change_roster,
            } => Some(Member::new(public_identity.clone(), *may_change_roster)),
            Self::Remove(target) => {
                members.remove(target).filter(|_| *target != author)?;
                None
            }
            Self::Leave => {
                members.remove(&author);
                None
            }
            Self::Continue(public_identity) => {
                if members.len() >= MAX_GROUP_DEVICES {
                    members.remove(&author);
                }
                Some(Member {
                    public_identity: public_identity.clone(),
                    previous_id: Some(author),
                    ..author_member
                })
            }
        };
        if let Some(member) = new_member {
            let is_valid = member.public_identity.name.len() <= MAX_NAME_BYTES;
            let replaced = members.insert(member.public_identity.derive_device_id(), member);
            (is_valid && replaced.is_none()).then_some(())?;
        }
        (!members.is_empty()).then_some(members)
    }
}

impl Entry {
    pub fn sign(
        author: &Identity,
        (change_id, change): (ChangeId, Change),
        slot: &Slot,
        next_secret: &Secret,
        next_members: &Members,
    ) -> Self {
        let body = EntryBody {
            author: author.device_id,
            change_id,
            change,
            secret: SealedSecret::new(next_secret, next_members),
        };
        let signature = author.signing_key.sign(&slot.derive_digest(&body));
        Self { body, signature }
    }

    /// Returns the next members, if one of `members` has signed this entry for `slot` and may make
    /// its change.
    pub fn verify(&self, slot: &Slot, members: Members) -> Option<Members> {
        let key = members
            .get(&self.body.author)?
            .public_identity
            .verifying_key;
        key.verify(&slot.derive_digest(&self.body), &self.signature)
            .then(|| self.body.change.apply(self.body.author, members))?
    }

    /// Returns the next secret, if `identity` and all other `next_members` get the same one.
    pub fn open_secret(&self, identity: &Identity, next_members: &Members) -> Option<Secret> {
        self.body.secret.open(identity, next_members)
    }
}

impl SealedSecret {
    /// Returns the secret, if `identity` and all other `members` get the same one.
    pub fn open(&self, identity: &Identity, members: &Members) -> Option<Secret> {
        let index = members.keys().position(|&id| id == identity.device_id)?;
        let shared = identity.get_agreement_key().agree(&self.ephemeral_key);
        let secret = Secret(apply_pad(
            self.copies.get(index)?,
            &shared,
            identity.device_id,
        ));
        (Self::new(&secret, members) == *self).then_some(secret)
    }

    pub fn new(secret: &Secret, members: &Members) -> Self {
        let ephemeral = AgreementKey::new(&secret.derive("entry ephemeral key", &[]));
        let copies = members.iter().map(|(&device_id, member)| {
            let shared = ephemeral.agree(&member.public_identity.agreement_key);
            apply_pad(&secret.0, &shared, device_id)
        });
        Self {
            copies: copies.collect(),
            ephemeral_key: ephemeral.get_public_key(),
        }
    }
}

impl Welcome {
    /// Returns the first epoch of a new group, whose members may all change the roster.
    pub fn generate(
        public_identities: impl IntoIterator<Item = PublicIdentity>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self {
            group_id: GroupId(rng.random()),
            epoch: 0,
            secret: Secret(rng.random()),
            members: public_identities
                .into_iter()
                .map(|public_identity| Member::new(public_identity, true))
                .collect(),
        }
    }

    /// Every member computes the same result.
    pub fn seal(&self, public_identity: &PublicIdentity) -> SealedWelcome {
        let mut ciphertext = codec::encode(self);
        // The key depends on the whole plaintext, so it may have a constant nonce.
        let ephemeral =
            AgreementKey::new(&self.secret.derive("welcome ephemeral key", &ciphertext));
        ciphertext.extend([0; TAG_BYTES]);
        let key = derive_welcome_key(
            &ephemeral.agree(&public_identity.agreement_key),
            public_identity,
        );
        key.seal(Default::default(), &[], &mut ciphertext);
        SealedWelcome {
            ephemeral_key: ephemeral.get_public_key(),
            ciphertext,
        }
    }
}

impl SealedWelcome {
    pub fn open(mut self, identity: &Identity) -> Option<Welcome> {
        let shared = identity.get_agreement_key().agree(&self.ephemeral_key);
        let key = derive_welcome_key(&shared, &identity.public_identity);
        let plaintext = key.open(Default::default(), &[], &mut self.ciphertext);
        let welcome: Welcome = codec::decode(plaintext.ok()?).ok()?;
        let public_identities = || welcome.members.iter().map(|member| &member.public_identity);
        let is_valid = public_identities()
            .any(|public_identity| *public_identity == identity.public_identity)
            && public_identities()
                .all(|public_identity| public_identity.name.len() <= MAX_NAME_BYTES)
            && welcome.members.len() <= MAX_GROUP_DEVICES
            && welcome.epoch <= u64::from(u32::MAX);
        is_valid.then_some(welcome)
    }
}

fn apply_pad(bytes: &[u8; 32], shared: &Secret, device_id: DeviceId) -> [u8; 32] {
    let pad = shared.derive("entry pad", &device_id.0);
    std::array::from_fn(|index| bytes[index] ^ pad.0[index])
}

fn derive_welcome_key(shared: &Secret, public_identity: &PublicIdentity) -> AeadKey {
    AeadKey::new(
        &shared
            .derive("welcome key", &public_identity.bootstrap_secret.0)
            .0,
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::identity::tests::create_identity;

    fn list_members(identities: &[Identity]) -> Members {
        let members = identities.iter().map(|identity| {
            let member = Member::new(identity.public_identity.clone(), true);
            (identity.device_id, member)
        });
        members.collect()
    }

    fn create_slot(attempt: u32) -> Slot {
        Slot::for_entry(&Secret([9; 32]), attempt)
    }

    #[test]
    fn gives_the_next_secret_to_remaining_members_only() {
        let identities = [1, 2, 3].map(create_identity);
        let (members, next_members) = (list_members(&identities), list_members(&identities[..2]));
        let change = (ChangeId([0; 16]), Change::Remove(identities[2].device_id));
        let secret = Secret([7; 32]);
        let entry = Entry::sign(
            &identities[0],
            change,
            &create_slot(0),
            &secret,
            &next_members,
        );

        let verified = entry.verify(&create_slot(0), members.clone()).unwrap();
        assert!(verified.keys().eq(next_members.keys()));
        assert!(entry.verify(&create_slot(1), members).is_none());
        let opened = identities.map(|identity| entry.open_secret(&identity, &next_members));
        assert_eq!(opened, [Some(secret.clone()), Some(secret), None]);
    }

    #[test]
    fn every_member_rejects_an_entry_with_one_wrong_copy() {
        let identities = [1, 2, 3].map(create_identity);
        let (members, change) = (
            list_members(&identities),
            (ChangeId([0; 16]), Change::Empty),
        );
        let secret = Secret([7; 32]);
        let mut entry = Entry::sign(&identities[0], change, &create_slot(0), &secret, &members);
        entry.body.secret.copies[1][0] ^= 1;
        for identity in &identities {
            assert_eq!(entry.open_secret(identity, &members), None);
        }
    }

    #[test]
    fn a_restricted_member_may_only_leave_continue_or_begin_an_epoch() {
        let identities = [1, 2].map(create_identity);
        let (author, mut members) = (identities[0].device_id, list_members(&identities));
        members.get_mut(&author).unwrap().may_change_roster = false;
        let (public_identity, may_change_roster) = (create_identity(3).public_identity, true);
        let copy_id = public_identity.derive_device_id();
        let apply = |change: Change| change.apply(author, members.clone());

        assert!(
            !apply(Change::Continue(public_identity.clone())).unwrap()[&copy_id].may_change_roster
        );
        assert!(apply(Change::Leave).is_some() && apply(Change::Empty).is_some());
        assert!(apply(Change::Remove(identities[1].device_id)).is_none());
        assert!(
            apply(Change::Add {
                public_identity,
                may_change_roster
            })
            .is_none()
        );
    }

    #[test]
    fn the_largest_welcome_fits_its_slot_and_opens_only_for_its_device() {
        let create = |seed| Identity::new(Secret([seed; 32]), "n".repeat(MAX_NAME_BYTES));
        let identities = Vec::from_iter((0..MAX_GROUP_DEVICES as u8).map(create));
        let mut members = Vec::from_iter(list_members(&identities).into_values());
        for member in &mut members {
            member.previous_id = Some(member.holder_id);
        }
        let welcome = Welcome {
            group_id: GroupId([1; 16]),
            epoch: u32::MAX.into(),
            secret: Secret([2; 32]),
            members,
        };
        let slot = Slot::for_welcome(&identities[0].public_identity);
        let value = slot.seal(&welcome.seal(&identities[0].public_identity));
        let open = |identity| slot.open::<SealedWelcome>(&value).unwrap().open(identity);
        assert!(open(&identities[0]).is_some() && open(&identities[1]).is_none());
    }
}
