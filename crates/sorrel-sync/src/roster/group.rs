//! The current epoch, as the components that write to peers need it.

use std::collections::BTreeMap;

use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::roster::{Epoch, Roster};
use crate::transport::session::Address;

/// It follows from the roster, and is replaced with each epoch.
pub(crate) struct Group {
    pub epoch: u64,
    pub own_id: DeviceId,
    pub own_holder_id: DeviceId,
    pub own_address: Address,
    pub peers: BTreeMap<DeviceId, Peer>,
}

/// Another member.
pub(crate) struct Peer {
    pub address: Address,
    /// The same for a device and its copies.
    pub holder_id: DeviceId,
}

impl Group {
    /// `own_id` must be a member.
    pub fn new(roster: &Roster, own_id: DeviceId, database: &mut Database) -> StorageResult<Self> {
        let epoch = Epoch::load(roster.get_epoch().expect("a member has an epoch"), database)?;
        let others = roster.iterate_members().filter(|&(id, _)| id != own_id);
        let peers = others.map(|(peer_id, member)| {
            let peer = Peer {
                address: roster.derive_address(&epoch, peer_id),
                holder_id: member.holder_id,
            };
            (peer_id, peer)
        });
        Ok(Self {
            epoch: epoch.number,
            own_id,
            own_holder_id: roster.get_holder_id(own_id),
            own_address: roster.derive_address(&epoch, own_id),
            peers: peers.collect(),
        })
    }

    pub fn iterate_peer_ids(&self) -> impl Iterator<Item = DeviceId> + Clone {
        self.peers.keys().copied()
    }

    pub fn get_address(&self, peer_id: DeviceId) -> &Address {
        &self.peers[&peer_id].address
    }
}
