//! The custody review: decides which copies to release from the mailboxes of lagging devices.
//!
//! A copy is released only when this device holds the record and a second holder has acknowledged
//! it. Normally the author releases. Every other holder watches, and if the author does not settle
//! its stream in time, takes over as custodian and fetches the second share that it needs.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Device;
use super::holders::Holders;
use super::release::{CellRange, ReleasePlan};
use crate::identity::DeviceId;
use crate::message::RecordRange;
use crate::peer::Peer;
use crate::storage::{Storage, StorageError};
use crate::stream::{BranchId, Watch};
use crate::time::Timers;
use crate::timing::REPLY_TIMEOUT;

/// Delay of a review that something waits for. It merges the triggers of a burst.
const URGENT_REVIEW_DELAY: Duration = Duration::from_millis(50);

/// One review. Its deadlines are kept apart from the commit's, because it does not run in each.
pub(super) struct Review {
    pub timers: Timers,
    pub plans: BTreeMap<DeviceId, ReleasePlan>,
    /// The ranges to deposit again, by recipient.
    pub redeposits: BTreeMap<DeviceId, Vec<RecordRange>>,
}

/// A device whose mailbox may hold copies of the records with `after_seq < seq <= through_seq`.
struct Laggard {
    device_id: DeviceId,
    after_seq: u64,
    through_seq: u64,
}

impl<S: Storage> Device<S> {
    pub(super) fn schedule_review(&mut self) {
        let delay = self.get_timing().get_review_delay();
        self.timers.start(&mut self.review_due, delay);
    }

    pub(super) fn schedule_urgent_review(&mut self) {
        self.timers.start(&mut self.review_due, URGENT_REVIEW_DELAY);
    }

    /// A status may bring the acknowledgment that a release under pressure waits for.
    pub(super) fn schedule_review_after_status(&mut self) {
        let is_under_pressure = |(_, peer): (DeviceId, &Peer)| peer.outbox.is_under_pressure;
        let is_urgent = self.state.iterate_recipients().any(is_under_pressure);
        match is_urgent {
            true => self.schedule_urgent_review(),
            false => self.schedule_review(),
        }
    }

    pub(super) fn review_custody(&mut self) -> Result<(), StorageError> {
        if !self.timers.has_expired(self.review_due) {
            return Ok(());
        }
        let mut review = Review {
            timers: Timers::new(self.timers.now),
            plans: BTreeMap::new(),
            redeposits: BTreeMap::new(),
        };
        // The own branch comes last: its refused copies free no space, and the first chunk of a
        // release must make room for the status.
        let own_id = self.get_own_branch_id();
        let mut branch_ids = self.state.list_branch_ids();
        branch_ids.sort_by_key(|&id| id == own_id);
        let mut all_holders = Vec::new();
        for id in branch_ids {
            let holders = self.list_holders(id, &review.timers);
            let laggards = self.list_laggards(id);
            match id == own_id {
                true => self.review_own_branch(&laggards, &holders, &mut review),
                false => self.review_other_branch(id, &laggards, &holders, &mut review)?,
            }
            self.review_holders(id, &holders, &mut review)?;
            all_holders.push((id, holders));
        }
        self.review_redeposits(&all_holders, &mut review);
        self.publish_own_marks();
        for (peer_id, plan) in review.plans {
            self.lanes
                .entry(peer_id)
                .or_default()
                .control
                .offer_release_plan(plan);
        }
        self.review_due = review.timers.get_next_deadline();
        self.timers.has_expired(self.review_due);
        Ok(())
    }

    /// Lists the devices with unreleased copies of the branch, and forgets removed ones without any.
    fn list_laggards(&mut self, id: BranchId) -> Vec<Laggard> {
        let is_own = id == self.get_own_branch_id();
        let branch = self.state.get_branch(id);
        let (mut laggards, mut finished_ids) = (Vec::new(), Vec::new());
        for (&device_id, peer) in &self.state.peers {
            let marks = branch.get_marks(device_id);
            let after_seq = marks.acknowledged.max(if is_own {
                marks.released_here
            } else {
                marks.released
            });
            match marks
                .final_seq
                .or(peer.is_recipient().then_some(branch.head.seq))
            {
                Some(through_seq) if after_seq < through_seq => laggards.push(Laggard {
                    device_id,
                    after_seq,
                    through_seq,
                }),
                _ if marks.final_seq.is_some() && marks.redeposited == 0 => {
                    finished_ids.push(device_id)
                }
                _ => {}
            }
        }
        for device_id in finished_ids {
            self.state.get_branch_mut(id).marks.remove(&device_id);
        }
        laggards
    }

    fn review_own_branch(&mut self, laggards: &[Laggard], holders: &Holders, review: &mut Review) {
        let (id, timing, now) = (self.get_own_branch_id(), self.get_timing(), self.timers.now);
        for laggard in laggards {
            let delay = timing.draw_release_delay(&mut self.rng);
            let peer = self.state.get_peer_mut(laggard.device_id);
            let release_due = *peer.custody.release_due.get_or_insert(now + delay);
            // An online peer empties its mailbox by itself.
            let is_urgent = peer.outbox.is_under_pressure
                && review
                    .timers
                    .is_due(peer.liveness.heard_at + timing.get_presence_timeout());
            if is_urgent || !peer.is_recipient() || review.timers.is_due(release_due) {
                // A copy that is still to be uploaded would stay behind the released mark.
                let uploaded_seq = match peer.is_recipient() {
                    true => self
                        .get_outbox_seq(laggard.device_id)
                        .max(self.state.core.sent_seq),
                    false => laggard.through_seq,
                };
                let through_seq = holders.find_held_seq(laggard.device_id).min(uploaded_seq);
                if through_seq > laggard.after_seq {
                    review.plan_release(laggard, id, through_seq);
                } else if is_urgent && uploaded_seq > laggard.after_seq {
                    self.poll_next_holder(laggard.device_id, holders, &review.timers);
                }
            }
        }
    }

    fn review_other_branch(
        &mut self,
        id: BranchId,
        laggards: &[Laggard],
        holders: &Holders,
        review: &mut Review,
    ) -> Result<(), StorageError> {
        let is_urgent = laggards.iter().any(|laggard| {
            self.state.peers[&laggard.device_id]
                .outbox
                .is_under_pressure
        });
        let watch = self.update_watch(id, laggards, is_urgent, &review.timers);
        let timeout = self.get_timing().get_poll_timeout();
        let timeout = if is_urgent {
            timeout.min(REPLY_TIMEOUT)
        } else {
            timeout
        };
        if !review.timers.has_expired(
            watch
                .and_then(|watch| watch.taken_over_at)
                .map(|time| time + timeout),
        ) {
            return Ok(());
        }

        // A restored device can derive the secrets of the branch that it lost.
        let is_author = id.author == self.identity.device_id;
        let secrets_seq = if is_author {
            u64::MAX
        } else {
            self.state.get_branch(id).secrets_seq
        };
        let mut needy: Option<&Laggard> = None;
        for laggard in laggards {
            let held_seq = holders
                .find_held_seq(laggard.device_id)
                .min(laggard.through_seq);
            if held_seq.min(secrets_seq) > laggard.after_seq {
                review.plan_release(laggard, id, held_seq.min(secrets_seq));
            }
            if held_seq > secrets_seq.max(laggard.after_seq)
                && needy.is_none_or(|other| laggard.after_seq < other.after_seq)
            {
                needy = Some(laggard);
            }
        }
        if let Some(laggard) = needy {
            self.request_shares(
                id,
                secrets_seq.max(laggard.after_seq),
                laggard.device_id,
                holders,
                timeout,
                &review.timers,
            )?;
        }
        Ok(())
    }

    /// Starts, ends or escalates the watch of a branch that another device should settle.
    fn update_watch(
        &mut self,
        id: BranchId,
        laggards: &[Laggard],
        is_urgent: bool,
        timers: &Timers,
    ) -> Option<Watch> {
        let branch = self.state.get_branch(id);
        let (head_seq, mut watch) = (branch.head.seq, branch.watch);
        let is_settled = |watch: &mut Watch| {
            laggards
                .iter()
                .all(|laggard| laggard.after_seq >= watch.seq)
        };
        if watch
            .take_if(is_settled)
            .is_some_and(|watch| watch.taken_over_at.is_some())
        {
            self.finish_takeover(id);
        }
        if !laggards.is_empty() {
            let watch = watch.get_or_insert(Watch {
                seq: head_seq,
                started_at: timers.now,
                taken_over_at: None,
            });
            let own_id = self.identity.device_id;
            let rank = self
                .state
                .iterate_recipients()
                .filter(|&(peer_id, _)| peer_id < own_id && peer_id != id.author)
                .count();
            let timing = self.get_timing();
            let mut delay = timing.get_takeover_delay(self.is_responsive(id.author, timers), rank);
            if is_urgent {
                delay = delay.min(timing.get_urgent_takeover_delay(rank));
            }
            if watch.taken_over_at.is_none() && timers.is_due(watch.started_at + delay) {
                watch.taken_over_at = Some(timers.now);
                for device_id in laggards
                    .iter()
                    .map(|laggard| laggard.device_id)
                    .chain([id.author])
                {
                    if self
                        .state
                        .peers
                        .get(&device_id)
                        .is_some_and(|peer| peer.is_recipient())
                    {
                        self.poll_peer_fully(device_id);
                    }
                }
            }
        }
        self.state.get_branch_mut(id).watch = watch;
        watch
    }

    /// Tells the other holders the result, so that they do not take over too, and the author, so
    /// that it does not upload the released copies again when it wakes.
    fn finish_takeover(&mut self, id: BranchId) {
        for peer_id in self.state.list_recipient_ids() {
            let marks = self.state.get_branch(id).get_marks(peer_id);
            if marks.acknowledged >= marks.released {
                self.schedule_full_status(peer_id, Duration::ZERO);
            }
            let custody = &mut self.state.get_peer_mut(peer_id).custody;
            custody
                .share_request
                .take_if(|(range, _)| range.author == id.author);
        }
    }

    /// Sends the aggregate to the holders that no data cell has brought it to.
    fn publish_own_marks(&mut self) {
        let (marks, head_seq) = (self.compute_published_marks(), self.get_own_head_seq());
        // In a pair, the recipient knows the aggregate: it is its own acknowledgment.
        if self.state.roster.count_members() <= 2 {
            return;
        }
        for peer_id in self.state.list_recipient_ids() {
            if self.state.peers[&peer_id].outbox.published_marks != marks
                && self.get_own_marks(peer_id).acknowledged == head_seq
            {
                self.schedule_status(peer_id, Duration::ZERO);
            }
        }
    }
}

impl Review {
    fn plan_release(&mut self, laggard: &Laggard, id: BranchId, through_seq: u64) {
        let plan = self.plans.entry(laggard.device_id).or_default();
        plan.ranges
            .push_back(CellRange::new(id, laggard.after_seq, through_seq));
    }
}
