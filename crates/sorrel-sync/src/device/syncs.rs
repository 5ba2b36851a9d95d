//! The app's syncs: when each gets its drain, and which uploads it waits for.
//!
//! A sync has a cutoff, so that it ends while members keep writing. Its drain is one that starts after
//! the request, and it waits for the records that are missing then. Its flush covers the own blobs as of the request, the transfers as of the drain's
//! end, and a bounded number of rounds of control requests. Nothing here is stored.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::completeness::SyncState;
use crate::delivery::transfers::TransferId;
use crate::device::components::{AppRequests, Components};
use crate::history::Cutoff;
use crate::transport::context::Context;

/// A control request can cause another: a roster change a status, and that a release or a wake-up.
/// A flush ends earlier if nothing is left.
const MAX_FLUSH_ROUND_COUNT: usize = 3;

/// Names a sync of [`Device::start_sync`](crate::Device::start_sync).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(u64);

/// A running sync. The device forgets it when this is dropped.
#[derive(Debug)]
pub struct SyncHandle(Arc<SyncId>);

/// How far a sync has come.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SyncReport {
    /// [`SyncState::Draining`] until the sync's drain has ended. Then it is the last state of a drained
    /// device, which later syncs do not reset. It ignores the gaps that later blobs cause.
    pub state: SyncState,
    /// The relay has answered the sync's subscription, so the roster is current. Its drain may continue.
    pub is_roster_checked: bool,
    /// The requested [flush](crate::Device::flush_sync) has ended.
    pub is_flushed: bool,
}

/// Control requests of one kind, which end in the order in which they became due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ControlTask {
    OpenRequests,
    Changes,
    Replay,
    ResidueChecks,
    Registration,
    WillRemoval,
    Status(DeviceId),
    Release(DeviceId),
    WakeUp(DeviceId),
}

/// The unfinished part of each task, in units of its own.
type ControlBacklog = BTreeMap<ControlTask, Range<u64>>;

#[derive(Clone, Default)]
pub(crate) struct Syncs {
    /// The number of requests so far, of those whose drain has started, and of those whose drain has ended.
    requested_count: u64,
    started_count: u64,
    drained_count: u64,
    /// The next drain waits for the requests with a lower tag, which were open when the last one ended.
    /// A device writes nothing early in a drain, so drains without a pause would stop its uploads.
    blocking_tag: Option<u64>,
    is_flush_due: bool,
    running: BTreeMap<SyncId, RunningSync>,
    /// The number of completed writes, if the last commit has left a drain or a roster change unfinished.
    awaited_write_count: Option<u64>,
    /// See [`Components::list_attempted_ids`]. They are from this connection's last drained commit.
    pub attempted_ids: Vec<BlobId>,
}

#[derive(Clone)]
struct RunningSync {
    handle: Weak<SyncId>,
    state: SyncState,
    is_roster_checked: bool,
    /// The head of each own stream at the request.
    head_seqs: Option<Vec<u64>>,
    /// The records that were missing when the drained device first knew of all that it is owed.
    cutoff: Option<Cutoff>,
    /// The transfers that were due when the drain ended.
    transfer_ids: Option<Vec<TransferId>>,
    flush: Flush,
}

#[derive(Clone)]
enum Flush {
    Unrequested,
    /// Acknowledgments become due only afterwards, so that a backlog costs one.
    UploadingData,
    /// `backlog` is `None` until the device is drained with its acknowledgments due.
    Round {
        number: usize,
        backlog: Option<ControlBacklog>,
    },
    Finished,
}

impl SyncHandle {
    /// Returns the key of this sync's [`SyncReport`].
    pub fn get_id(&self) -> SyncId {
        *self.0
    }
}

impl Syncs {
    pub fn request_drain(&mut self) {
        self.requested_count += 1;
    }

    /// Tracks the last request.
    pub fn create_handle(&mut self) -> SyncHandle {
        let handle = SyncHandle(Arc::new(SyncId(self.requested_count)));
        let sync = RunningSync {
            handle: Arc::downgrade(&handle.0),
            state: SyncState::Draining,
            is_roster_checked: false,
            head_seqs: None,
            cutoff: None,
            transfer_ids: None,
            flush: Flush::Unrequested,
        };
        self.running.insert(handle.get_id(), sync);
        handle
    }

    pub fn request_flush(&mut self, id: SyncId) {
        if let Some(sync) = self.running.get_mut(&id) {
            sync.flush = Flush::UploadingData;
        }
    }

    pub fn list_reports(&self) -> BTreeMap<SyncId, SyncReport> {
        let build_report = |sync: &RunningSync| SyncReport {
            state: sync.state.clone(),
            is_roster_checked: sync.is_roster_checked,
            is_flushed: matches!(sync.flush, Flush::Finished),
        };
        let syncs = self.running.iter();
        syncs.map(|(&id, sync)| (id, build_report(sync))).collect()
    }

    /// Returns whether the drain of some request has not ended.
    pub fn has_pending_drain(&self) -> bool {
        self.drained_count < self.requested_count
    }

    /// Returns whether [`Self::begin_commit`] has something to start.
    pub fn is_commit_due(&self) -> bool {
        self.is_flush_due || self.is_drain_due()
    }

    /// Adds what is due to the app's `requests`.
    pub fn begin_commit(&mut self, requests: &mut AppRequests, context: &Context) {
        self.running
            .retain(|_, sync| sync.handle.strong_count() > 0);
        // Without a connection no drain is under way, so all requests can share the next.
        requests.should_sync = self.is_drain_due()
            || self.started_count < self.requested_count && !context.session.is_established();
        if requests.should_sync {
            self.started_count = self.requested_count;
        }
        requests.is_sync_running = self.drained_count < self.started_count;
        requests.should_flush |= std::mem::take(&mut self.is_flush_due);
    }

    /// Advances the syncs after the protocol has run. `state` ignores the drains that have not started.
    pub fn end_commit(
        &mut self,
        state: &SyncState,
        components: &mut Components,
        context: &mut Context,
    ) -> StorageResult {
        let open_tags = context.session.get_open_tags();
        let is_drained = *state != SyncState::Draining;
        if is_drained && self.drained_count < self.started_count {
            self.drained_count = self.started_count;
            self.blocking_tag = Some(open_tags.end);
        }
        self.blocking_tag.take_if(|tag| *tag <= open_tags.start);
        if is_drained {
            self.attempted_ids = components.list_attempted_ids();
        }
        let write_count = context.counters.writes_completed;
        let has_step = self
            .awaited_write_count
            .is_some_and(|count| count < write_count);
        context.counters.request_steps += u64::from(has_step);
        self.awaited_write_count =
            (!is_drained || components.changes.has_queued()).then_some(write_count);
        let is_final = matches!(state, SyncState::Removed | SyncState::Forked);
        for (id, sync) in &mut self.running {
            (sync.head_seqs).get_or_insert_with(|| components.list_own_head_seqs());
            sync.is_roster_checked |=
                id.0 <= self.started_count && components.is_freshly_checked(context);
            if is_final || is_drained && id.0 <= self.drained_count {
                sync.state = sync.apply_cutoff(state, components, context)?;
                self.is_flush_due |= sync.advance_flush(components, context);
            }
        }
        Ok(())
    }

    fn is_drain_due(&self) -> bool {
        self.started_count < self.requested_count
            && self.drained_count == self.started_count
            && self.blocking_tag.is_none()
    }
}

impl RunningSync {
    /// Returns the device's `state` without the gaps that this sync does not wait for.
    fn apply_cutoff(
        &mut self,
        state: &SyncState,
        components: &mut Components,
        context: &mut Context,
    ) -> StorageResult<SyncState> {
        match components.derive_sync_state(false, context)? {
            SyncState::Synced { .. } if matches!(state, SyncState::Synced { .. }) => {
                self.cutoff = Some(Cutoff::default());
            }
            synced_state @ SyncState::Synced { .. } => {
                let cutoff = (self.cutoff).get_or_insert_with(|| Cutoff::new(&components.history));
                // The device's own count of missing records may rise meanwhile.
                context.counters.repair_steps +=
                    u64::from(cutoff.take_progress(&components.history));
                if cutoff.is_reached(&components.history, &mut context.database)? {
                    return Ok(synced_state);
                }
            }
            _ => self.cutoff = None,
        }
        Ok(state.clone())
    }

    /// Returns whether a round starts, for which the delayed acknowledgments must become due.
    fn advance_flush(&mut self, components: &Components, context: &mut Context) -> bool {
        let transfer_ids = (self.transfer_ids).get_or_insert_with(|| {
            components
                .transfers
                .iterate_ids(&components.evictions)
                .collect()
        });
        let head_seqs = self.head_seqs.as_deref().unwrap_or_default();
        let is_member = matches!(
            self.state,
            SyncState::Synced { .. } | SyncState::Waiting { .. }
        );
        self.flush = match &mut self.flush {
            Flush::Unrequested | Flush::Finished => return false,
            _ if self.state == SyncState::Removed && components.replay.is_advancing() => {
                return false;
            }
            _ if !is_member => Flush::Finished,
            _ if components.is_uploading_data(head_seqs, transfer_ids) => Flush::UploadingData,
            Flush::UploadingData => Flush::start_round(1),
            Flush::Round { number, backlog } => {
                let current =
                    ControlBacklog::from_iter(components.iterate_control_backlog(context));
                let is_first_check = backlog.is_none();
                let backlog = backlog.get_or_insert_with(|| current.clone());
                backlog.retain(|task, due| {
                    let start = (current.get(task)).map_or(due.end, |remaining| remaining.start);
                    context.counters.request_steps += u64::from(start > due.start);
                    due.start = due.start.max(start);
                    start < due.end
                });
                if !backlog.is_empty() {
                    return false;
                }
                match is_first_check || *number == MAX_FLUSH_ROUND_COUNT {
                    true => Flush::Finished,
                    false => Flush::start_round(*number + 1),
                }
            }
        };
        matches!(self.flush, Flush::Round { .. })
    }
}

impl Flush {
    fn start_round(number: usize) -> Self {
        let backlog = None;
        Self::Round { number, backlog }
    }
}
