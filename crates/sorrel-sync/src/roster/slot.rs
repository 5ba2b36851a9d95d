//! Encrypted values in the relay's write-once slots.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};
use sorrel_wire::{ReadKey, WriteKey, codec};

use super::{GroupId, Welcome};
use crate::identity::{PublicIdentity, Secret};
use crate::request::Requests;
use crate::session::Address;

/// The first byte of every value's plaintext.
const FORMAT_VERSION: u8 = 1;

/// The secret from which a slot's address and cipher key derive.
pub(crate) struct Slot(Secret);

/// What tells a new member its first epoch.
pub(crate) struct WelcomeWrites {
    pub slot: Address,
    value: SlotValue,
    /// The mailbox to seal.
    pub signal: Address,
}

impl WelcomeWrites {
    pub fn new(welcome: &Welcome, public_identity: &PublicIdentity) -> Self {
        let slot = Slot::for_welcome(public_identity);
        Self {
            slot: slot.get_address(),
            value: slot.seal(&welcome.seal(public_identity)),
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

    pub fn get_address(&self) -> Address {
        Address::new(WriteKey(self.0.derive("slot write key", &[]).0), None)
    }

    /// Derives the digest that signs `content` for this slot only.
    pub fn derive_digest(&self, content: &impl Serialize) -> [u8; 32] {
        self.0.derive("slot digest", &codec::encode(content)).0
    }

    /// Equal contents give equal values, so every member repeats a claim byte for byte.
    pub fn seal(&self, content: &impl Serialize) -> SlotValue {
        let plaintext = zeroize::Zeroizing::new(codec::encode(&(FORMAT_VERSION, content)));
        let nonce: Nonce = derive_bytes("slot nonce", &[&self.0.0, &plaintext]);
        let mut buffer = [&nonce[..], &plaintext].concat();
        assert!(
            buffer.len() + TAG_BYTES <= SLOT_BYTES,
            "the limits on names and members keep a roster within a slot"
        );
        buffer.resize(SLOT_BYTES, 0);
        self.derive_key()
            .seal(nonce, &[], &mut buffer[NONCE_BYTES..]);
        SlotValue::try_from(Bytes::from(buffer)).expect("the buffer has SLOT_BYTES")
    }

    pub fn open<T: DeserializeOwned>(&self, value: &SlotValue) -> Option<T> {
        let (nonce, ciphertext) = value.as_ref().split_first_chunk()?;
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
