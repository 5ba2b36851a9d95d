//! The repair requests in versions 2 and 3.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{insert_converted, load_singleton};
use crate::base::database::{Database, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::delivery::repair;
use crate::message::{LackedRecord, RepairRequest};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRepair {
    pub(super) peers: BTreeMap<DeviceId, PeerRepair>,
    has_requested: bool,
    pub(super) is_mailbox_lost: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PeerRepair {
    request: Option<RepairRequest>,
    is_answered: bool,
    lacked: Vec<LackedRecord>,
    pub is_without_heads: bool,
}

pub(super) fn convert_entries(database: &mut Database) -> StorageResult {
    let stored: StoredRepair = load_singleton(Singleton::Repair, database)?;
    let peers = stored.peers.into_iter().map(|(peer_id, peer)| {
        let converted = repair::PeerRepair {
            request: peer.request,
            is_answered: peer.is_answered,
            lacked: peer.lacked,
            unconfirmed_answer: None,
        };
        (peer_id, converted)
    });
    let converted = repair::StoredRepair {
        skip_epochs: None,
        preceding_ids: None,
        void_ids: None,
        awaits_marked_deletions: None,
        peers: peers.collect(),
        has_requested: stored.has_requested,
        abandoned_ids: load_singleton(Singleton::AbandonedPeers, database)?,
    };
    insert_converted(Singleton::RepairRequests, &converted, database);
    Ok(())
}
