//! What versions 2 and 3 have stored about each peer, in five singletons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::completeness::StoredRecovery;
use super::repair::StoredRepair;
use super::{insert_converted, load_singleton};
use crate::base::database::{Database, Key, Singleton, Table};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::peers::holders::{self, LossSummary};
use crate::peers::peer_table::{PeerHeads, PeerHoldings, PeerRecord, PeerReport, ReportedSeqs};

#[derive(Serialize, Deserialize)]
pub(crate) struct PeerLiveness {
    heard_at: Instant,
    heard_epoch: Option<u64>,
    inventory_epoch: Option<u64>,
    first_epoch: u64,
    silent_since: Option<Instant>,
    probe_count: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredHoldings {
    peers: BTreeMap<DeviceId, PeerHoldings>,
    announced_losses: LossSummary,
    is_handing_over: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct InitialSyncs {
    completed_id: Option<DeviceId>,
    peers: BTreeMap<DeviceId, ReportedSeqs>,
}

pub(super) fn convert_entries(database: &mut Database) -> StorageResult {
    let peers: BTreeMap<DeviceId, PeerLiveness> = load_singleton(Singleton::Liveness, database)?;
    let mut holdings: StoredHoldings = load_singleton(Singleton::Holdings, database)?;
    let mut initial_syncs: InitialSyncs = load_singleton(Singleton::InitialSyncs, database)?;
    let repair: StoredRepair = load_singleton(Singleton::Repair, database)?;
    let recovery: StoredRecovery = load_singleton(Singleton::Recovery, database)?;
    for (device_id, peer) in peers {
        let heads = match repair.peers.get(&device_id) {
            _ if recovery.recovering_ids.contains(&device_id) => Some(PeerHeads::Recovering),
            Some(peer) if peer.is_without_heads => Some(PeerHeads::Missing),
            _ => None,
        };
        let record = PeerRecord {
            device_id,
            heard_at: peer.heard_at,
            clock_offset_ms: None,
            heard_epoch: peer.heard_epoch,
            first_epoch: peer.first_epoch,
            silent_since: peer.silent_since,
            probe_count: peer.probe_count,
            report: PeerReport {
                receipts: None,
                inventory_epoch: peer.inventory_epoch,
                heads,
                holdings: holdings.peers.remove(&device_id),
                initial_seqs: initial_syncs.peers.remove(&device_id),
                ..PeerReport::default()
            },
        };
        insert_converted(
            Key::new(Table::Peer).with_device(device_id),
            &record,
            database,
        );
    }
    let own_holdings = holders::StoredHoldings {
        announced_losses: holdings.announced_losses,
        is_handing_over: holdings.is_handing_over,
        completed_id: initial_syncs.completed_id,
    };
    insert_converted(Singleton::OwnHoldings, &own_holdings, database);
    Ok(())
}
