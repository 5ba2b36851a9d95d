//! What this device has told its peers about its own storage.
//!
//! The *initial sync* of a device ID lasts until it first has the heads and no gap. Until then it may skip
//! history that a silent member still holds.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::encoding::{Tagged, positional};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timers;
use crate::history::History;
use crate::peers::exchange::Exchange;
use crate::roster::group::Group;

#[derive(Default)]
pub(crate) struct Holdings {
    stored: Cached<StoredHoldings, Tagged>,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct StoredHoldings {
    /// The own losses and recovered records that every peer has been told of.
    #[cbor(n(0), with = "positional")]
    pub announced_losses: LossSummary,
    /// Full statuses say that this device is about to be wiped.
    #[n(1)]
    pub is_handing_over: bool,
    /// The last own ID whose initial sync has ended.
    #[n(2)]
    pub completed_id: Option<DeviceId>,
}

/// Changes with each loss report and each recovered record.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LossSummary {
    loss_count: usize,
    head_seq_sum: u64,
}

impl Holdings {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.stored
            .transfer_state(database, Singleton::OwnHoldings, direction)
    }

    pub fn is_initial_sync(&self, own_id: DeviceId) -> bool {
        self.stored.completed_id != Some(own_id)
    }

    /// Ends the own initial sync if nothing is missing, and tells every peer. This device has the heads.
    pub fn end_initial_sync(
        &mut self,
        (group, history): (&Group, &History),
        exchange: &mut Exchange,
        timers: &mut Timers,
    ) {
        if self.is_initial_sync(group.own_id) && history.count_missing_records() == 0 {
            self.stored.completed_id = Some(group.own_id);
            for peer_id in group.iterate_peer_ids() {
                exchange.schedule_full_status(peer_id, timers);
            }
        }
    }

    pub fn is_handing_over(&self) -> bool {
        self.stored.is_handing_over
    }

    pub fn set_handing_over(&mut self, is_handing_over: bool) {
        self.stored.is_handing_over = is_handing_over;
    }

    /// Tells every peer of a new loss at once, and of recovered records when nothing more is missing.
    pub fn announce_losses(
        &mut self,
        (group, history): (&Group, &History),
        exchange: &mut Exchange,
        timers: &mut Timers,
    ) {
        let mut losses = LossSummary::default();
        for (id, branch) in history.iterate_branches() {
            losses.loss_count += usize::from(id.index > 0 && branch.parent_index.is_none());
            losses.head_seq_sum = losses
                .head_seq_sum
                .wrapping_sub(history.find_unproven_seq(id));
            if history.get_stream_of(id).is_reported_lost(branch.head.seq) {
                losses.head_seq_sum = losses.head_seq_sum.wrapping_add(branch.head.seq);
            }
        }
        let announced = self.stored.announced_losses;
        if losses.loss_count != announced.loss_count
            || losses != announced && history.count_missing_records() == 0
        {
            self.stored.announced_losses = losses;
            for peer_id in group.iterate_peer_ids() {
                exchange.schedule_full_status(peer_id, timers);
            }
        }
    }
}
