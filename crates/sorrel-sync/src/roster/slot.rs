//! Encrypted values in the relay's write-once slots.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::signature::Signature;
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};
use sorrel_wire::{ReadKey, WriteKey, codec};

use super::{ChangeId, GroupId, SealedWelcome, Transition, Welcome};
use crate::base::identity::{DeviceId, Identity, PublicIdentity, Secret};
use crate::transport::request::Requests;
use crate::transport::session::Address;

/// The first byte of every value's plaintext.
const FORMAT_VERSION: u8 = 1;

/// Covers the nonces, tags, ephemeral key and length prefixes in the value of a welcome slot.
const WELCOME_OVERHEAD_BYTES: usize = 128;

/// The secret from which a slot's address and cipher key derive.
#[derive(Serialize, Deserialize)]
pub(crate) struct Slot(Secret);

/// The value of a welcome slot: the welcome, the signature of one to an imported epoch 0, and the
/// encrypted transitions. Padding decodes as no signature and no transitions.
type WelcomeContent = (SealedWelcome, Option<(DeviceId, Signature)>, Vec<u8>);

/// The value of a reservation slot: the group, and an encrypted note for the new device. Padding decodes as no note.
type ReservationContent = (GroupId, Vec<u8>);

/// What tells a new member its first epoch.
pub(crate) struct WelcomeWrites {
    pub slot: Address,
    value: SlotValue,
    /// The mailbox to seal.
    pub signal: Address,
}

impl WelcomeWrites {
    /// Returns the bytes that the slot of `welcome` has for transitions.
    pub fn count_spare_bytes(welcome: &Welcome) -> usize {
        SLOT_BYTES.saturating_sub(codec::get_encoded_size(welcome) + WELCOME_OVERHEAD_BYTES)
    }

    /// `transitions` follow the welcome, where 0.2.0 wrote padding.
    pub fn new(
        welcome: &Welcome,
        transitions: &[Transition],
        public_identity: &PublicIdentity,
    ) -> Self {
        let slot = Slot::for_welcome(public_identity);
        let trailer = Slot::for_transitions(welcome).encrypt(&transitions, 0);
        let content: WelcomeContent = (welcome.seal(public_identity), None, trailer);
        Self {
            slot: slot.get_address(),
            value: slot.seal(&content),
            signal: Address::new(
                derive_welcome_signal_key(public_identity).derive_write_key(),
                None,
            ),
        }
    }

    pub fn push_to(self, requests: &mut Requests) {
        requests.push(&self.slot, WriteOperation::ClaimSlot(self.value));
        requests.push(&self.signal, WriteOperation::Seal);
    }
}

/// Opens the value of the welcome slot of `identity`. One from a device of 0.2.0 has no transitions.
pub(crate) fn open_welcome(
    value: &SlotValue,
    identity: &Identity,
) -> Option<(Welcome, Vec<Transition>)> {
    let slot = Slot::for_welcome(&identity.public_identity);
    let (sealed, _, trailer): WelcomeContent = slot.open(value)?;
    let welcome = sealed.open(identity)?;
    let transitions = Slot::for_transitions(&welcome).decrypt(&trailer);
    Some((welcome, transitions.unwrap_or_default()))
}

/// Returns the value that reserves the link code of `public_identity` for the addition `change_id` to `group_id`.
pub(crate) fn seal_reservation(
    public_identity: &PublicIdentity,
    (group_id, change_id): (GroupId, ChangeId),
    note: &impl Serialize,
) -> SlotValue {
    let note = Slot::for_reservation_note(public_identity, change_id).encrypt(note, 0);
    let content: ReservationContent = (group_id, note);
    Slot::for_reservation(public_identity).seal(&content)
}

/// Returns the note of a reservation, or `None` if that is from another addition than `change_id`. One of 0.4.0 has
/// the default.
pub(crate) fn open_reservation_note<T: DeserializeOwned + Default>(
    value: &SlotValue,
    public_identity: &PublicIdentity,
    change_id: ChangeId,
) -> Option<T> {
    let (_, note): ReservationContent = Slot::for_reservation(public_identity).open(value)?;
    match note.is_empty() {
        true => Some(T::default()),
        false => Slot::for_reservation_note(public_identity, change_id).decrypt(&note),
    }
}

/// Returns the key of the mailbox whose seal tells the owner of `public_identity` to read its welcome.
pub(crate) fn derive_welcome_signal_key(public_identity: &PublicIdentity) -> ReadKey {
    ReadKey(
        public_identity
            .bootstrap_secret
            .derive("welcome signal", &[])
            .0,
    )
}

/// Returns the mailbox whose seal tells every branch of the log of `group_id` that another exists.
pub(crate) fn derive_fork_signal(group_id: GroupId) -> Address {
    let read_key = ReadKey(derive_bytes("fork signal", &[&group_id.0]));
    Address::new(read_key.derive_write_key(), None)
}

impl Slot {
    /// Returns the slot for the entry that follows the epoch of `epoch_secret`, after `attempt`
    /// invalid ones.
    pub fn for_entry(epoch_secret: &Secret, attempt: u32) -> Self {
        Self(epoch_secret.derive("entry slot", &attempt.to_be_bytes()))
    }

    /// Returns the slot for the wake ticket of `owner_id` that follows `index` others in the epoch of
    /// `epoch_secret`.
    pub fn for_ticket(epoch_secret: &Secret, owner_id: DeviceId, index: u32) -> Self {
        let input = [&owner_id.0[..], &index.to_be_bytes()].concat();
        Self(epoch_secret.derive("ticket slot", &input))
    }

    /// Returns the slot for the deletion markers of `removed_id`, whose removal has begun the epoch of `epoch_secret`.
    pub fn for_marker_snapshot(epoch_secret: &Secret, removed_id: DeviceId) -> Self {
        Self(epoch_secret.derive("marker snapshot slot", &removed_id.0))
    }

    /// Returns the slot in which the clones that have the change `change_id` decide whether it may be made.
    pub fn for_decision(change_id: ChangeId) -> Self {
        Self(Secret(derive_bytes("decision slot", &[&change_id.0])))
    }

    /// Returns the slot that names the one group which may add the owner of `public_identity`.
    pub fn for_reservation(public_identity: &PublicIdentity) -> Self {
        Self(
            public_identity
                .bootstrap_secret
                .derive("reservation slot", &[]),
        )
    }

    /// Returns the slot in which the owner of `public_identity` finds its first epoch.
    pub fn for_welcome(public_identity: &PublicIdentity) -> Self {
        Self(public_identity.bootstrap_secret.derive("welcome slot", &[]))
    }

    /// Returns the key of the transitions in a welcome slot, which the link code alone must not open.
    fn for_transitions(welcome: &Welcome) -> Self {
        Self(welcome.secret.derive("welcome transitions", &[]))
    }

    /// Returns the key of the note in a reservation slot, which the link code alone must not open. Any value in
    /// this slot revokes that note.
    pub fn for_reservation_note(public_identity: &PublicIdentity, change_id: ChangeId) -> Self {
        Self((public_identity.bootstrap_secret).derive("reservation note", &change_id.0))
    }

    pub fn get_address(&self) -> Address {
        Address::new(WriteKey(self.0.derive("slot write key", &[]).0), None)
    }

    /// Derives the digest that signs `content` for this slot only.
    pub fn derive_digest(&self, content: &impl Serialize) -> [u8; 32] {
        self.0.derive("slot digest", &codec::encode(content)).0
    }

    /// Equal contents give equal values, so every member repeats a claim byte for byte.
    pub fn seal(&self, content: &impl Serialize) -> SlotValue {
        SlotValue::try_from(Bytes::from(self.encrypt(content, SLOT_BYTES)))
            .expect("the limits on names and members keep a roster within a slot")
    }

    pub fn open<T: DeserializeOwned>(&self, value: &SlotValue) -> Option<T> {
        self.decrypt(value.as_ref())
    }

    /// Pads the result to `min_bytes`.
    fn encrypt(&self, content: &impl Serialize, min_bytes: usize) -> Vec<u8> {
        let plaintext = zeroize::Zeroizing::new(codec::encode(&(FORMAT_VERSION, content)));
        let nonce: Nonce = derive_bytes("slot nonce", &[&self.0.0, &plaintext]);
        let mut buffer = [&nonce[..], &plaintext].concat();
        buffer.resize(min_bytes.max(buffer.len() + TAG_BYTES), 0);
        self.derive_key()
            .seal(nonce, &[], &mut buffer[NONCE_BYTES..]);
        buffer
    }

    fn decrypt<T: DeserializeOwned>(&self, value: &[u8]) -> Option<T> {
        let (nonce, ciphertext) = value.split_first_chunk()?;
        let mut buffer = zeroize::Zeroizing::new(ciphertext.to_vec());
        match &*self.derive_key().open(*nonce, &[], &mut buffer).ok()? {
            [FORMAT_VERSION, content @ ..] => codec::decode_next(&mut &*content).ok(),
            _ => None,
        }
    }

    fn derive_key(&self) -> AeadKey {
        AeadKey::new(&self.0.derive("slot cipher key", &[]).0)
    }
}
