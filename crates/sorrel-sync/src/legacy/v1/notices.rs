//! Slots in which a device of version 1 states that it was removed, or that it waits to be added.

use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::signature::Signature;

use crate::base::identity::{DeviceId, Identity, PublicIdentity};
use crate::roster::membership::get_slot_value;
use crate::roster::{GroupId, Roster, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

#[derive(Clone, Copy)]
pub(crate) enum NoticeKind {
    /// The signer is no member.
    Removal,
    /// The signer has upgraded, and epoch 0 lacks it.
    Join,
}

/// Reads of the notices of some peers.
pub(crate) struct NoticeReads {
    kind: NoticeKind,
    group_id: GroupId,
    peer_ids: Vec<DeviceId>,
    requests: Requests,
}

/// Reserves the link code of `public_identity` for no group, so that no member can add it again.
pub(super) fn push_revocation(public_identity: &PublicIdentity, requests: &mut Requests) {
    let slot = Slot::for_reservation(public_identity);
    let claim = WriteOperation::ClaimSlot(slot.seal(&GroupId::default()));
    requests.push(&slot.get_address(), claim);
}

/// Returns the claims with which `identity` states that it is no member of `group_id`.
pub(super) fn build_removal_notice(identity: &Identity, group_id: GroupId) -> Requests {
    let mut requests = Requests::default();
    push_notice(NoticeKind::Removal, identity, group_id, &mut requests);
    push_revocation(&identity.public_identity, &mut requests);
    requests
}

pub(super) fn push_notice(
    kind: NoticeKind,
    identity: &Identity,
    group_id: GroupId,
    requests: &mut Requests,
) {
    let slot = derive_notice_slot(kind, &identity.public_identity);
    let signature = identity.signing_key.sign(&slot.derive_digest(&group_id));
    requests.push(
        &slot.get_address(),
        WriteOperation::ClaimSlot(slot.seal(&signature)),
    );
}

impl NoticeReads {
    pub fn new(
        kind: NoticeKind,
        group_id: GroupId,
        mut peer_ids: Vec<DeviceId>,
        roster: &Roster,
    ) -> Self {
        let mut requests = Requests::default();
        peer_ids.retain(|&peer_id| {
            let public_identity = roster.get_public_identity(peer_id);
            let address = public_identity.map(|peer| derive_notice_slot(kind, peer).get_address());
            address
                .inspect(|address| requests.push(address, WriteOperation::ReadSlot))
                .is_some()
        });
        Self {
            kind,
            group_id,
            peer_ids,
            requests,
        }
    }

    /// Once all are answered, returns the peers that have signed a notice.
    pub fn poll(&mut self, roster: &Roster, context: &mut Context) -> Option<Vec<DeviceId>> {
        let values = self.requests.poll(context)?.into_iter().map(get_slot_value);
        let pairs = self.peer_ids.iter().zip(values);
        let signer_ids = pairs.filter_map(|(&peer_id, value)| {
            let public_identity = roster.get_public_identity(peer_id)?;
            let slot = derive_notice_slot(self.kind, public_identity);
            let signature: Signature = slot.open(&value?)?;
            let digest = slot.derive_digest(&self.group_id);
            (public_identity.verifying_key.verify(&digest, &signature)).then_some(peer_id)
        });
        Some(signer_ids.collect())
    }
}

fn derive_notice_slot(kind: NoticeKind, public_identity: &PublicIdentity) -> Slot {
    let label = match kind {
        NoticeKind::Removal => "removal notice",
        NoticeKind::Join => "join notice",
    };
    let secret = public_identity.bootstrap_secret.derive(label, &[]);
    Slot::for_entry(&secret, 0)
}
