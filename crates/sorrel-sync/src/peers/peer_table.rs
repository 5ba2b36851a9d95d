//! One record for each peer: when it was heard from, and what its last full status has said.

mod receipts;
mod report;

use std::collections::BTreeMap;
use std::time::SystemTime;

use minicbor::{Decode, Encode};

pub(crate) use self::receipts::ReportedReceipts;
pub(crate) use self::report::{PeerHeads, PeerHoldings, PeerReport, ReportedBranch, ReportedSeqs};
use crate::base::database::{Cached, Database, Direction, Key, Table};
use crate::base::encoding::Tagged;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::{Clock, Instant};
use crate::base::timers::{Timer, Timers};
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// A peer that waits behind a gap answers every poll and acknowledges nothing. Its probe interval
/// grows for this many steps: to about 100 minutes.
const MAX_STALLED_PROBE_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct PeerTable {
    /// Has every peer of the last epoch that was entered.
    records: BTreeMap<DeviceId, Cached<PeerRecord, Tagged>>,
    /// Their stored records are still to be deleted.
    removed_ids: Vec<DeviceId>,
}

#[derive(Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct PeerRecord {
    #[n(0)]
    pub device_id: DeviceId,
    /// When its last cell arrived, or when this device learned of it.
    #[n(1)]
    pub heard_at: Instant,
    /// The clock's offset at `heard_at`, so that no later jump changes its wall time.
    #[n(2)]
    pub clock_offset_ms: Option<u64>,
    /// The newest epoch in which it has written to this device.
    #[n(3)]
    pub heard_epoch: Option<u64>,
    /// Its mailboxes of earlier epochs need no release.
    #[n(4)]
    pub first_epoch: u64,
    /// Since when an answer is due and no cell has arrived.
    #[n(5)]
    pub silent_since: Option<Instant>,
    /// Probes since an answer became due.
    #[n(6)]
    pub probe_count: u32,
    #[n(7)]
    pub report: PeerReport,
}

impl PeerTable {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        if direction == Direction::Load {
            let records = database
                .list_encoded::<PeerRecord, Tagged>(Table::Peer)?
                .into_iter();
            *self = Self {
                records: BTreeMap::from_iter(
                    records.map(|peer| (peer.device_id, Cached::from_stored(peer))),
                ),
                removed_ids: Vec::new(),
            };
            return Ok(());
        }
        for peer_id in self.removed_ids.drain(..) {
            database.delete(Key::new(Table::Peer).with_device(peer_id))?;
        }
        for (&peer_id, peer) in self
            .records
            .iter_mut()
            .filter(|(_, peer)| peer.is_modified())
        {
            peer.save(database, Key::new(Table::Peer).with_device(peer_id))?;
        }
        Ok(())
    }

    /// Adopts the members of `group`. Each starts the epoch with a new status.
    pub fn enter_epoch(&mut self, group: &Group, roster: &Roster, now: Instant) {
        let removed =
            (self.records).extract_if(.., |peer_id, _| !group.peers.contains_key(peer_id));
        self.removed_ids.extend(removed.map(|(peer_id, _)| peer_id));
        for (device_id, listing) in roster
            .iterate_listings()
            .filter(|(id, _)| group.peers.contains_key(id))
        {
            let peer = self.records.entry(device_id).or_insert_with(|| {
                Cached::new(PeerRecord {
                    device_id,
                    heard_at: now,
                    clock_offset_ms: None,
                    heard_epoch: None,
                    first_epoch: listing.first_epoch,
                    silent_since: None,
                    probe_count: 0,
                    report: PeerReport::default(),
                })
            });
            (peer.report.heads, peer.report.requests_heads) = (None, false);
        }
    }

    pub fn contains_peer(&self, device_id: DeviceId) -> bool {
        self.records.contains_key(&device_id)
    }

    /// Iterates over the peers of the last epoch that was entered.
    pub fn iterate_peer_ids(&self) -> impl Iterator<Item = DeviceId> {
        self.records.keys().copied()
    }

    pub fn get_heard_at(&self, peer_id: DeviceId) -> Instant {
        self.records[&peer_id].heard_at
    }

    /// Returns when the last cell of `device_id` arrived, if that is a peer and has sent any.
    pub fn find_last_seen(&self, device_id: DeviceId, clock: Clock) -> Option<SystemTime> {
        let peer = (self.records.get(&device_id)).filter(|peer| peer.heard_epoch.is_some())?;
        let unix_epoch = Instant(peer.clock_offset_ms.unwrap_or(clock.get_offset_ms()));
        Some(SystemTime::UNIX_EPOCH + peer.heard_at.duration_since(unix_epoch))
    }

    pub fn get_silent_since(&self, peer_id: DeviceId) -> Option<Instant> {
        self.records[&peer_id].silent_since
    }

    /// Returns the oldest epoch whose mailbox `peer_id` may not have drained.
    pub fn get_undrained_epoch(&self, peer_id: DeviceId) -> u64 {
        self.records[&peer_id].first_epoch
    }

    /// Returns whether `peer_id` may not know the current epoch.
    pub fn is_behind(&self, peer_id: DeviceId, group: &Group) -> bool {
        self.records[&peer_id].heard_epoch < Some(group.epoch)
    }

    /// Records a cell that `peer_id` has written in `epoch`.
    pub fn record_activity(&mut self, peer_id: DeviceId, epoch: u64, context: &mut Context) {
        let peer = self.get_peer_mut(peer_id);
        peer.clock_offset_ms = Some(context.timers.get_clock().get_offset_ms());
        peer.heard_at = context.timers.get_now();
        peer.heard_epoch = peer.heard_epoch.max(Some(epoch));
        peer.first_epoch = peer.first_epoch.max(epoch);
        peer.silent_since = None;
        if peer.probe_count > MAX_STALLED_PROBE_COUNT {
            peer.probe_count = MAX_STALLED_PROBE_COUNT;
            context.timers.stop(Timer::Probe(peer_id));
        }
    }

    /// Records that `peer_id` has acknowledged more own records.
    pub fn record_progress(&mut self, peer_id: DeviceId, context: &mut Context) {
        self.get_peer_mut(peer_id).probe_count = 0;
        context.timers.stop(Timer::Probe(peer_id));
    }

    /// Returns whether a probe of the mailbox of `peer_id` is due or under way.
    pub fn awaits_probe(&self, peer_id: DeviceId, timers: &Timers) -> bool {
        timers.is_expired(Timer::Probe(peer_id)) && self.get_silent_since(peer_id).is_some()
    }

    /// Starts or stops the probe timer.
    pub fn update_probe_timer(
        &mut self,
        peer_id: DeviceId,
        is_answer_due: bool,
        context: &mut Context,
    ) {
        let timer = Timer::Probe(peer_id);
        let peer = &self.records[&peer_id];
        if !is_answer_due {
            if peer.silent_since.is_some() || peer.probe_count > 0 {
                let peer = self.get_peer_mut(peer_id);
                (peer.silent_since, peer.probe_count) = (None, 0);
            }
            return context.timers.stop(timer);
        }
        if !context.timers.is_set(timer) {
            let delay = context
                .timing
                .draw_probe_delay(peer.probe_count, &mut context.rng);
            context.timers.start(timer, delay);
        }
        if peer.silent_since.is_none() {
            self.get_peer_mut(peer_id).silent_since = Some(context.timers.get_now());
        }
    }

    /// Counts a finished probe. Returns whether it was the first since an answer became due, and whether the
    /// peer has been silent since then.
    pub fn record_probe(&mut self, peer_id: DeviceId, timers: &mut Timers) -> (bool, bool) {
        timers.stop(Timer::Probe(peer_id));
        let peer = self.get_peer_mut(peer_id);
        peer.probe_count = peer.probe_count.saturating_add(1);
        (
            peer.probe_count == 1,
            peer.silent_since.is_some_and(|since| since > peer.heard_at),
        )
    }

    fn get_peer_mut(&mut self, peer_id: DeviceId) -> &mut PeerRecord {
        self.records
            .get_mut(&peer_id)
            .expect("the epoch lists the peer")
    }
}
