//! The signed welcomes of epoch 0.
//!
//! They lead a member to its group without the first entry. A backup from before its addition cannot
//! derive that slot, and after the relay has lost it no member can claim it again.

use sorrel_wire::codec;
use sorrel_wire::mailbox::{WriteOperation, WriteResponse};
use sorrel_wire::signature::Signature;
use sorrel_wire::slot::SlotValue;

use crate::base::identity::{DeviceId, Identity, PublicIdentity};
use crate::roster::membership::get_slot_value;
use crate::roster::{GroupId, SealedWelcome, Slot, Welcome, WelcomeWrites};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// The value of a welcome slot. A reader of only the welcome ignores the signature, and the padding
/// after an unsigned welcome decodes as `None`.
pub(crate) type SignedWelcome = (SealedWelcome, Option<(DeviceId, Signature)>);

/// A welcome of epoch 0 that this device has found in its own slot.
pub(super) struct OwnWelcome {
    pub welcome: Welcome,
    signer: Option<(DeviceId, Signature)>,
    digest: [u8; 32],
}

/// Claims of the welcome slots of some members, and the seals of their signals.
pub(super) struct WelcomeClaims {
    requests: Requests,
    /// In request order: the owner, its slot, and the encoded [`SealedWelcome`].
    expected: Vec<(DeviceId, Slot, Vec<u8>)>,
}

impl OwnWelcome {
    /// Returns `None` unless `value` welcomes `identity` to epoch 0 of `group_id`.
    pub fn open(value: &SlotValue, identity: &Identity, group_id: GroupId) -> Option<Self> {
        let slot = Slot::for_welcome(&identity.public_identity);
        let (sealed, signer): SignedWelcome = slot.open(value)?;
        let digest = slot.derive_digest(&sealed);
        let welcome = sealed.open(identity)?;
        (welcome.group_id == group_id && welcome.epoch == 0).then_some(Self {
            welcome,
            signer,
            digest,
        })
    }

    /// Returns the device that the value names as its signer.
    pub fn get_signer_id(&self) -> Option<DeviceId> {
        Some(self.signer.as_ref()?.0)
    }

    pub fn is_signed_by(&self, public_identity: &PublicIdentity) -> bool {
        (self.signer.as_ref()).is_some_and(|(_, signature)| {
            (public_identity.verifying_key).verify(&self.digest, signature)
        })
    }
}

impl WelcomeClaims {
    /// Has `signer` welcome the members whose IDs satisfy `is_selected`.
    pub fn new(
        welcome: &Welcome,
        signer: &Identity,
        is_selected: impl Fn(DeviceId) -> bool,
    ) -> Self {
        let (mut requests, mut expected) = (Requests::default(), Vec::new());
        for public_identity in welcome.members.iter().map(|member| &member.public_identity) {
            let owner_id = public_identity.derive_device_id();
            if !is_selected(owner_id) {
                continue;
            }
            let (slot, sealed) = (
                Slot::for_welcome(public_identity),
                welcome.seal(public_identity),
            );
            let signature = signer.signing_key.sign(&slot.derive_digest(&sealed));
            let encoded = codec::encode(&sealed);
            let value: SignedWelcome = (sealed, Some((signer.device_id, signature)));
            let writes = WelcomeWrites::new(welcome, &[], public_identity);
            requests.push(&writes.slot, WriteOperation::ClaimSlot(slot.seal(&value)));
            requests.push(&writes.signal, WriteOperation::Seal);
            expected.push((owner_id, slot, encoded));
        }
        Self { requests, expected }
    }

    /// Once all are answered, returns the owner and the value of each slot that has another welcome.
    pub fn poll(&mut self, context: &mut Context) -> Option<Vec<(DeviceId, SlotValue)>> {
        let claim_responses = self.requests.poll(context)?.into_iter().step_by(2);
        let select_other =
            |((owner_id, slot, expected), response): (&(_, Slot, _), WriteResponse)| {
                let value = get_slot_value(response)?;
                let found = codec::encode(&slot.open::<SealedWelcome>(&value)?);
                (found != *expected).then_some((*owner_id, value))
            };
        let pairs = self.expected.iter().zip(claim_responses);
        Some(pairs.filter_map(select_other).collect())
    }
}
