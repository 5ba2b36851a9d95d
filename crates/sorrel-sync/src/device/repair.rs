//! Repair, on the side that lacks records: finds the gaps, and asks one holder after another for a
//! window of them.
//!
//! The request is part of a status and the answer goes through the mailbox, so the two devices need
//! never be online together.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;

use super::Device;
use crate::identity::DeviceId;
use crate::message::{AcceptedHeaders, RecordRange, RepairOutcome, RepairRequest, TransferPart};
use crate::peer::{OpenRepair, Peer};
use crate::state::JoinProgress;
use crate::storage::{Storage, StorageError};
use crate::time::{Instant, PeriodCounter};
use crate::timing::{FIRST_REPLY_TIMEOUT, REORDER_TIMEOUT, REPLY_TIMEOUT};

/// Least time between two requests for the same records to a holder whose holdings are unchanged.
const RECONSIDER_INTERVAL: Duration = Duration::from_secs(5);

/// Periods of [`OpenRepair::silence`] per `release_after`. A clock jump, or the age of a backup that
/// has an open request, ends only one.
const SILENCE_STEP_COUNT: u32 = 2;

/// Records by which a request goes back below a fork.
const FORK_STEP: u64 = 64;

/// Most parts of one answer that are tracked. A window has fewer than 200.
const MAX_ANSWER_PARTS: u32 = 1024;

/// What is known about the gaps, as of the last commit with a drained mailbox.
#[derive(Default)]
pub(super) struct Gaps {
    /// When each stream's gap stops being explained by cells in flight.
    deadlines: BTreeMap<DeviceId, Instant>,
    /// The authors of the overdue gaps, their missing ranges, and the digest of those.
    ranges: Option<(Vec<DeviceId>, VecDeque<RecordRange>, [u8; 16])>,
    /// A window ended without progress, so large records below a fork filled it.
    is_fork_step_short: bool,
    /// A drain has just completed, so no cell that could close a gap is in flight.
    pub is_drain_complete: bool,
    /// A gap has not been asked for yet.
    pub is_request_pending: bool,
    pub state: GapState,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum GapState {
    /// The inbox awaits no record, or every member has answered that it has none of them.
    #[default]
    None,
    /// Cells in flight may close the gaps.
    Undecided,
    Waiting {
        missing_count: u64,
    },
}

impl Gaps {
    pub fn invalidate_ranges(&mut self) {
        self.ranges = None;
    }

    /// Records that the missing records of `author` may have changed.
    pub fn invalidate_stream(&mut self, author: DeviceId) {
        (self.ranges).take_if(|(authors, ..)| authors.contains(&author));
    }

    /// Records that an original copy has advanced the stream of `author`.
    pub fn restart_timer(&mut self, author: DeviceId) {
        self.deadlines.remove(&author);
    }
}

impl<S: Storage> Device<S> {
    pub(super) fn plan_repair(&mut self) -> Result<(), StorageError> {
        self.advance_request_timeouts();
        let authors = self.list_overdue_authors();
        self.gaps.is_request_pending = authors.len() < self.gaps.deadlines.len();
        let is_repairing = !authors.is_empty() && self.request_missing_records(&authors)?;
        let exhausted_authors = self.list_exhausted_authors(&authors);
        self.deliver_orphans(&exhausted_authors)?;

        let streams = authors.iter().map(|author| &self.state.streams[author]);
        let missing_count = streams.map(|stream| stream.count_requested_records()).sum();
        if is_repairing && missing_count > 0 {
            self.gaps.state = GapState::Waiting { missing_count };
        } else if self.gaps.is_request_pending {
            self.gaps.state = GapState::Undecided;
        } else {
            self.gaps.state = GapState::None;
            if self.state.core.progress == JoinProgress::FetchingHistory {
                self.state.core.progress = JoinProgress::Joined;
            }
            if !is_repairing {
                self.finish_repair();
            }
        }
        Ok(())
    }

    /// Counts a part of an answer. Returns whether its request accepts pruned records.
    pub(super) fn record_transfer_part(&mut self, sender: DeviceId, part: TransferPart) -> bool {
        if !self.state.peers[&sender].is_recipient() {
            return false;
        }
        // Acknowledgments go to the author, but this holder waits for them too.
        let delay = self.draw_ack_delay();
        self.schedule_full_status(sender, delay);
        for peer_id in self.state.list_recipient_ids() {
            if std::mem::take(&mut self.state.get_peer_mut(peer_id).repair.is_left_short) {
                self.schedule_full_status(peer_id, delay);
            }
        }

        let peer = self.state.get_peer_mut(sender);
        let is_expected = |open: &&mut OpenRepair| {
            open.request.nonce == part.nonce && part.index < MAX_ANSWER_PARTS
        };
        let Some(open) = peer.repair.request.as_mut().filter(is_expected) else {
            return false;
        };
        peer.liveness.probe_due = None;
        open.received_indexes.insert(part.index);
        open.last_part = open.last_part.or(Some(part.index).zip(part.outcome));
        let accepts_pruned = open.request.accepted_headers != AcceptedHeaders::None;
        if let Some((last_index, outcome)) = open.last_part
            && open.received_indexes.len() > last_index as usize
        {
            peer.repair.last_answer = Some((open.ranges_digest, outcome));
            peer.repair.request = None;
            if outcome == RepairOutcome::Truncated {
                self.cancel_repair_requests();
            }
        }
        accepts_pruned
    }

    /// Makes a peer that names a missing record a candidate again. Unless it has gained records, that
    /// is rate-limited: a peer that does not supply the record would be asked once per round trip.
    pub(super) fn reconsider_holder(&mut self, peer_id: DeviceId, holdings_digest: [u8; 16]) {
        let now = self.timers.now;
        let repair = &mut self.state.get_peer_mut(peer_id).repair;
        let has_gained =
            std::mem::replace(&mut repair.holdings_digest, holdings_digest) != holdings_digest;
        let may_retry =
            |outcome| outcome != RepairOutcome::Pruned && now >= repair.answer_stands_until;
        if repair
            .last_answer
            .take_if(|(_, outcome)| has_gained || may_retry(*outcome))
            .is_some()
        {
            repair.answer_stands_until = now + RECONSIDER_INTERVAL;
        }
    }

    /// After a restore: the lost copy of this device may have received the answers.
    pub(super) fn restart_request_timeouts(&mut self) {
        for peer in self.state.peers.values_mut() {
            if let Some(open) = &mut peer.repair.request {
                open.silence = PeriodCounter::new(self.timers.now);
            }
        }
    }

    fn advance_request_timeouts(&mut self) {
        let is_running = |open: &OpenRepair| !has_timed_out(open);
        let peers = (self.state.peers.values_mut())
            .filter(|peer| peer.repair.request.as_ref().is_some_and(is_running));
        for open in peers.filter_map(|peer| peer.repair.request.as_mut()) {
            (open.silence).advance(&self.timers, self.release_after / SILENCE_STEP_COUNT);
        }
    }

    /// Returns the authors whose gaps are overdue.
    fn list_overdue_authors(&mut self) -> Vec<DeviceId> {
        let is_drain_complete = std::mem::take(&mut self.gaps.is_drain_complete);
        let mut authors = Vec::new();
        for (&author, stream) in &self.state.streams {
            if stream.count_missing_records() == 0 {
                self.gaps.deadlines.remove(&author);
                continue;
            }
            let deadline = self
                .gaps
                .deadlines
                .entry(author)
                .or_insert(self.timers.now + REORDER_TIMEOUT);
            if is_drain_complete || self.state.core.progress != JoinProgress::Joined {
                *deadline = self.timers.now;
            }
            if self.timers.is_due(*deadline) {
                authors.push(author);
            }
        }
        authors
    }

    /// Returns those of `overdue_authors` whose gaps no member can fill: each has answered that it
    /// lacks the records. No timeout replaces an answer, because a holder may sleep for any time.
    fn list_exhausted_authors(&self, overdue_authors: &[DeviceId]) -> Vec<DeviceId> {
        let current_ranges =
            (self.gaps.ranges.as_ref()).filter(|(authors, ..)| authors == overdue_authors);
        let Some((_, ranges, digest)) = current_ranges else {
            return Vec::new();
        };
        let is_exhausted = (self.state.iterate_recipients())
            .all(|(_, peer)| peer.repair.request.is_none())
            && self.have_all_holders_failed(*digest, RepairOutcome::Complete);
        let requested_authors = ranges.iter().map(|range| range.author);
        requested_authors.filter(|_| is_exhausted).collect()
    }

    /// Asks the next holder, unless one is answering. Returns false if no member can help.
    fn request_missing_records(&mut self, authors: &[DeviceId]) -> Result<bool, StorageError> {
        let requests = self
            .state
            .iterate_recipients()
            .filter_map(|(_, peer)| peer.repair.request.as_ref());
        let (open_count, progressed_at) = requests.fold((0, None), |(count, latest), open| {
            (count + 1, Some(open.progressed_at).max(latest))
        });
        // The first choice is a guess, and may be a device that no longer exists.
        let is_unproven = open_count == 1
            && self.state.iterate_recipients().any(|(_, peer)| {
                let request = peer.repair.request.as_ref();
                peer.repair.last_answer.is_none()
                    && request.is_some_and(|open| open.received_indexes.is_empty())
            });
        let reply_timeout = if is_unproven {
            FIRST_REPLY_TIMEOUT
        } else {
            REPLY_TIMEOUT
        };
        if progressed_at.is_some_and(|time| !self.timers.is_due(time + reply_timeout)) {
            return Ok(true);
        }

        let (mut ranges, mut digest) = self.list_missing_ranges(authors)?;
        if self.has_answer(digest, RepairOutcome::Truncated)
            && !std::mem::replace(&mut self.gaps.is_fork_step_short, true)
        {
            self.gaps.invalidate_ranges();
            (ranges, digest) = self.list_missing_ranges(authors)?;
        }
        self.update_pruned_ranges(&ranges, digest);

        let adder_id = self.state.roster.get_adder(self.identity.device_id);
        let is_joining = self.state.core.progress != JoinProgress::Joined;
        let is_own_adder = |peer_id| is_joining && Some(peer_id) == adder_id;
        let candidates = self.state.iterate_recipients().filter(|(_, peer)| {
            peer.repair.request.is_none()
                && match get_outcome(peer, digest) {
                    None | Some(RepairOutcome::Truncated) => true,
                    // An author that is lost during its upload needs a request that can time out.
                    Some(RepairOutcome::Uploading) => {
                        (self.timers).is_due(peer.liveness.heard_at + self.release_after)
                    }
                    Some(RepairOutcome::Complete | RepairOutcome::Pruned) => false,
                }
        });
        let rank = |&(peer_id, peer): &(DeviceId, &Peer)| {
            let has_claim = self
                .state
                .streams
                .values()
                .any(|stream| stream.claims.iter().any(|claim| claim.holder == peer_id));
            (is_own_adder(peer_id), peer.liveness.heard_at, has_claim)
        };
        let Some((holder_id, holder)) = candidates.max_by_key(rank) else {
            let is_final = |(_, peer)| get_outcome(peer, digest) == Some(RepairOutcome::Complete);
            return Ok(!self.state.iterate_recipients().all(is_final));
        };

        // Each silent holder doubles the wait for the next, because all of them may answer later. A
        // holder that has just been heard from is online, and is asked at once.
        let timeout = REPLY_TIMEOUT * (1 << (open_count - 1).clamp(0, 12));
        if progressed_at.is_some_and(|time| {
            holder.liveness.heard_at <= time && !self.timers.is_due(time + timeout)
        }) {
            return Ok(true);
        }
        let accepted_headers = if ranges.iter().all(|range| self.is_pruned(range)) {
            AcceptedHeaders::All
        } else if is_own_adder(holder_id) {
            // A new device gets the history that its adder has kept.
            AcceptedHeaders::Unacknowledged
        } else {
            AcceptedHeaders::None
        };
        let now = self.timers.now;
        self.state.get_peer_mut(holder_id).repair.request = Some(OpenRepair {
            request: RepairRequest {
                nonce: self.rng.random(),
                ranges,
                accepted_headers,
            },
            ranges_digest: digest,
            progressed_at: now,
            silence: PeriodCounter::new(now),
            received_indexes: BTreeSet::new(),
            last_part: None,
        });
        self.schedule_status(holder_id, Duration::ZERO);
        self.timers.wake_at(now + FIRST_REPLY_TIMEOUT);
        Ok(true)
    }

    /// Accepts `ranges` without their blobs once no member is left that might have kept them.
    ///
    /// A blob is pruned only after every member has acknowledged it. So this device was added later,
    /// or had the blob before it was restored from a backup.
    fn update_pruned_ranges(&mut self, ranges: &VecDeque<RecordRange>, digest: [u8; 16]) {
        if self.has_answer(digest, RepairOutcome::Pruned)
            && self.have_all_holders_failed(digest, RepairOutcome::Pruned)
        {
            self.state.core.pruned_ranges = ranges.clone();
            for peer in self.state.peers.values_mut() {
                peer.repair
                    .last_answer
                    .take_if(|(_, outcome)| *outcome == RepairOutcome::Pruned);
            }
        }
    }

    /// Returns whether every member has answered the ranges of `digest` with at most `max_outcome`,
    /// or has been silent for `release_after`.
    fn have_all_holders_failed(&self, digest: [u8; 16], max_outcome: RepairOutcome) -> bool {
        let mut recipients = self.state.iterate_recipients();
        recipients.all(|(_, peer)| match &peer.repair.request {
            Some(open) => has_timed_out(open),
            // Its roster has entries that this device lacks, which may add a holder.
            None if peer.exchange.known_roster_length == 0 => false,
            None => get_outcome(peer, digest).is_some_and(|outcome| outcome <= max_outcome),
        })
    }

    /// Returns whether every member was asked for `range`. One may have the blobs of a later gap.
    fn is_pruned(&self, range: &RecordRange) -> bool {
        self.state.core.pruned_ranges.iter().any(|pruned| {
            (pruned.author, pruned.last) == (range.author, range.last)
                && pruned.after_seq <= range.after_seq
        })
    }

    fn has_answer(&self, digest: [u8; 16], outcome: RepairOutcome) -> bool {
        self.state
            .iterate_recipients()
            .any(|(_, peer)| get_outcome(peer, digest) == Some(outcome))
    }

    fn list_missing_ranges(
        &mut self,
        authors: &[DeviceId],
    ) -> Result<(VecDeque<RecordRange>, [u8; 16]), StorageError> {
        if let Some((known_authors, ranges, digest)) = &self.gaps.ranges
            && *known_authors == authors
        {
            return Ok((ranges.clone(), *digest));
        }
        let fork_step = if self.gaps.is_fork_step_short {
            1
        } else {
            FORK_STEP
        };
        let mut ranges = VecDeque::new();
        for author in authors {
            self.state.streams[author].list_missing_ranges(
                &mut self.database,
                fork_step,
                &mut ranges,
            )?;
        }
        let digest = derive_bytes("repair ranges", &[&codec::encode(&ranges)]);
        self.gaps.ranges = Some((authors.to_vec(), ranges.clone(), digest));
        Ok((ranges, digest))
    }

    fn finish_repair(&mut self) {
        self.cancel_repair_requests();
        let core = &self.state.core;
        if !core.owes_announcement && core.pruned_ranges.is_empty() {
            return;
        }
        let core = &mut *self.state.core;
        core.pruned_ranges.clear();
        if std::mem::take(&mut core.owes_announcement) {
            for peer_id in self.state.list_recipient_ids() {
                self.poll_peer_fully(peer_id);
            }
        }
    }

    /// Withdraws the unanswered requests, by replacing the statuses that carry them.
    fn cancel_repair_requests(&mut self) {
        for peer in self
            .state
            .peers
            .values_mut()
            .filter(|peer| peer.repair.request.is_some())
        {
            peer.repair.request = None;
            self.timers
                .start(&mut peer.exchange.status_due, Duration::ZERO);
        }
    }
}

/// Returns how `peer` has answered the ranges that have `digest`.
fn get_outcome(peer: &Peer, digest: [u8; 16]) -> Option<RepairOutcome> {
    let (answered_digest, outcome) = peer.repair.last_answer?;
    (answered_digest == digest).then_some(outcome)
}

/// Returns whether the holder has been silent for `release_after`.
fn has_timed_out(open: &OpenRepair) -> bool {
    open.silence.elapsed_periods >= SILENCE_STEP_COUNT
}
