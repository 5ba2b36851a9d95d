//! One record for each peer's mailbox and branch: which copies this device has released, and which it
//! uploads again as their last holder.
//!
//! How far *any* device has released is a [watermark](crate::history::Watermarks), because statuses merge it
//! together with the acknowledgments.

mod redeposits;

use std::collections::BTreeMap;
use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub(crate) use self::redeposits::{OrphanRedeposit, Redeposit, Source};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::encoding::{Tagged, positional};
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::history::BranchId;
use crate::peers::holders::{Seqs, build_seqs, subtract};

#[derive(Default)]
pub(crate) struct EvictionLedger {
    stored: Cached<StoredEvictions, Tagged>,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct StoredEvictions {
    /// By mailbox owner and branch. It has no empty record.
    #[n(0)]
    pub records: BTreeMap<(DeviceId, BranchId), Eviction>,
    /// Counts the redeposits, so that none meets the tombstones of an earlier one.
    #[n(1)]
    pub redeposit_count: u64,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct Eviction {
    /// The last original copy of which a request of this device may have released a cell. It is committed
    /// before that request is sent.
    #[n(0)]
    pub requested_seq: u64,
    /// The original copies that this device's release of another author's records has passed and left in the
    /// mailbox. It may lack their keys, and so cannot inspect them.
    #[n(1)]
    pub spared: Vec<(u64, u64)>,
    /// The last one of this epoch. A mailbox has it in at most one record.
    #[cbor(n(2), with = "positional")]
    pub prefix: Option<PrefixRelease>,
    #[cbor(n(3), with = "positional")]
    pub redeposit: Option<Redeposit>,
    /// Only in the record of an author's first branch.
    #[cbor(n(4), with = "positional")]
    pub orphan_redeposit: Option<OrphanRedeposit>,
}

/// The release of the confirmed cells of a refused copy. The owner's statuses name its blob from then on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PrefixRelease {
    pub blob_id: BlobId,
    pub cell_count: usize,
    pub started_at: Instant,
}

impl EvictionLedger {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.stored
            .transfer_state(database, Singleton::Evictions, direction)
    }

    /// `is_member` covers the previous epoch and the new one, which may admit a removed device again.
    pub fn enter_epoch(&mut self, is_member: impl Fn(DeviceId) -> bool) {
        self.update_records(|(owner_id, _), record| {
            record.prefix = None;
            if !is_member(owner_id) {
                record.spared.clear();
            }
        });
    }

    /// Its redeposits of branches are [taken](Self::take_redeposits) first, for their release.
    pub fn remove_peer(&mut self, peer_id: DeviceId) {
        self.update_mailbox(peer_id, |record| {
            (record.requested_seq, record.orphan_redeposit) = (0, None)
        });
    }

    pub fn get_requested_seq(&self, owner_id: DeviceId, id: BranchId) -> u64 {
        self.get_record(owner_id, id)
            .map_or(0, |record| record.requested_seq)
    }

    /// Records that this device is about to release original copies through `seq`.
    pub fn record_request(&mut self, owner_id: DeviceId, id: BranchId, seq: u64) {
        if self.get_requested_seq(owner_id, id) < seq {
            self.get_record_mut(owner_id, id).requested_seq = seq;
        }
    }

    /// Lists the copies for `owner_id` that need no redeposit, although they count as released.
    pub fn list_spared(&self, owner_id: DeviceId, id: BranchId) -> Seqs {
        let ranges = (self.get_record(owner_id, id).into_iter()).flat_map(|record| &record.spared);
        Seqs::from_iter(
            ranges.flat_map(|&(after_seq, through_seq)| build_seqs(after_seq..through_seq)),
        )
    }

    /// Records a release of the records `released_seqs` that passes `spared_seqs`.
    pub fn record_spared(
        &mut self,
        owner_id: DeviceId,
        id: BranchId,
        released_seqs: Range<u64>,
        spared_seqs: Range<u64>,
    ) {
        let mut spared = self.list_spared(owner_id, id);
        spared.extend(build_seqs(spared_seqs));
        subtract(&mut spared, build_seqs(released_seqs));
        let ranges = spared.into_iter().map(|range| (range.start, range.end));
        self.get_record_mut(owner_id, id).spared = ranges.collect();
        self.remove_empty_records();
    }

    /// Makes the spared copies for `owner_id` count as released, because the relay may have lost them.
    pub fn forget_spared(&mut self, owner_id: DeviceId) {
        self.update_mailbox(owner_id, |record| record.spared.clear());
    }

    pub fn get_prefix_release(&self, owner_id: DeviceId) -> Option<PrefixRelease> {
        self.iterate_mailbox(owner_id)
            .find_map(|(_, record)| record.prefix)
    }

    pub fn record_prefix_release(&mut self, owner_id: DeviceId, release: PrefixRelease) {
        self.update_mailbox(owner_id, |record| record.prefix = None);
        (self.get_record_mut(owner_id, BranchId::first(release.blob_id.sender))).prefix =
            Some(release);
    }

    /// The release has removed no cell. Statuses keep naming its blob.
    pub fn cancel_prefix_release(&mut self, owner_id: DeviceId) {
        if let Some(release) = self.get_prefix_release(owner_id) {
            self.record_prefix_release(
                owner_id,
                PrefixRelease {
                    cell_count: 0,
                    ..release
                },
            );
        }
    }

    fn get_record(&self, owner_id: DeviceId, id: BranchId) -> Option<&Eviction> {
        self.stored.records.get(&(owner_id, id))
    }

    fn get_record_mut(&mut self, owner_id: DeviceId, id: BranchId) -> &mut Eviction {
        self.stored.records.entry((owner_id, id)).or_default()
    }

    fn iterate_mailbox(
        &self,
        owner_id: DeviceId,
    ) -> impl Iterator<Item = (BranchId, &Eviction)> + Clone {
        let records = (self.stored.records).range((owner_id, BranchId::first(DeviceId([0; 16])))..);
        records.map_while(move |(key, record)| (key.0 == owner_id).then_some((key.1, record)))
    }

    fn update_mailbox(&mut self, owner_id: DeviceId, mut update: impl FnMut(&mut Eviction)) {
        self.update_records(|key, record| {
            if key.0 == owner_id {
                update(record);
            }
        });
    }

    fn update_records(&mut self, mut update: impl FnMut((DeviceId, BranchId), &mut Eviction)) {
        if !self.stored.records.is_empty() {
            (self.stored.records.iter_mut()).for_each(|(&key, record)| update(key, record));
            self.remove_empty_records();
        }
    }

    fn remove_empty_records(&mut self) {
        self.stored.records.retain(|_, record| {
            record.requested_seq > 0
                || !record.spared.is_empty()
                || record.prefix.is_some()
                || record.redeposit.is_some()
                || record.orphan_redeposit.is_some()
        });
    }
}
