//! Custody that outlives its holders.
//!
//! After a release, only the holders have a sleeper's records. Each checks now and then that another
//! is alive. One that finds itself alone deposits the copies again, and releases those in turn once a
//! second holder exists.

use rand::RngExt;

use super::Device;
use super::custody::Review;
use crate::identity::DeviceId;
use crate::message::{MAX_REPAIR_RANGES, RecordRange};
use crate::peer::{Transfer, TransferPurpose};
use crate::storage::{Storage, StorageError};
use crate::stream::BranchId;
use crate::time::Timers;
use crate::timing::REPLY_TIMEOUT;

/// The responsive members other than this device, and how far each holds one branch.
pub(super) struct Holders(Vec<(DeviceId, u64)>);

impl Holders {
    pub fn iterate_others(&self, owner_id: DeviceId) -> impl Iterator<Item = (DeviceId, u64)> {
        self.0
            .iter()
            .copied()
            .filter(move |&(holder_id, _)| holder_id != owner_id)
    }

    /// Returns the record through which a second holder exists for the copies of `owner_id`.
    pub fn find_held_seq(&self, owner_id: DeviceId) -> u64 {
        self.iterate_others(owner_id)
            .map(|(_, held_seq)| held_seq)
            .max()
            .unwrap_or(0)
    }
}

impl<S: Storage> Device<S> {
    pub(super) fn list_holders(&self, id: BranchId, timers: &Timers) -> Holders {
        let branch = self.state.get_branch(id);
        let recipients = self
            .state
            .iterate_recipients()
            .filter(|&(peer_id, _)| self.is_responsive(peer_id, timers));
        let holders =
            recipients.map(|(peer_id, _)| (peer_id, branch.get_marks(peer_id).acknowledged));
        #[cfg(feature = "simulation")]
        let holders = holders.map(|(peer_id, held_seq)| {
            (
                peer_id,
                self.simulation.distort_held_seq(held_seq, branch.head.seq),
            )
        });
        Holders(holders.collect())
    }

    /// Returns whether `device_id` is a recipient that has not left this device waiting for long. A
    /// peer that owes no answer is responsive, however long this device itself has slept.
    pub(super) fn is_responsive(&self, device_id: DeviceId, timers: &Timers) -> bool {
        self.state.peers.get(&device_id).is_some_and(|peer| {
            let deadline = peer
                .liveness
                .silent_since
                .map(|time| time + self.get_timing().get_holder_timeout());
            peer.is_recipient() && !timers.has_expired(deadline)
        })
    }

    /// Polls the most recently heard holder that is not polled yet, to get its acknowledgment without
    /// the usual delay. The next review tries another.
    pub(super) fn poll_next_holder(
        &mut self,
        owner_id: DeviceId,
        holders: &Holders,
        timers: &Timers,
    ) {
        let candidates = holders
            .iterate_others(owner_id)
            .filter(|&(holder_id, _)| !self.is_polled(holder_id));
        if let Some((holder_id, _)) =
            candidates.max_by_key(|(holder_id, _)| self.state.peers[holder_id].liveness.heard_at)
        {
            self.poll_peer(holder_id);
            timers.wake_at(timers.now + REPLY_TIMEOUT);
        }
    }

    /// Checks that the records of a branch that are missing from a member's mailbox have a second
    /// holder.
    pub(super) fn review_holders(
        &mut self,
        id: BranchId,
        holders: &Holders,
        review: &mut Review,
    ) -> Result<(), StorageError> {
        let poll_timeout = self.get_timing().get_poll_timeout();
        let branch = self.state.get_branch(id);
        // An author that is gone may have released copies without having said so.
        let taken_over_at = branch.watch.and_then(|watch| watch.taken_over_at);
        let is_author_gone = review
            .timers
            .has_expired(taken_over_at.map(|time| time + poll_timeout))
            && !self.is_responsive(id.author, &review.timers);
        let head_seq = branch.head.seq;
        for owner_id in self.state.list_recipient_ids() {
            let marks = self.state.get_branch(id).get_marks(owner_id);
            let entrusted_seq = if is_author_gone {
                head_seq
            } else {
                marks.released
            };
            if entrusted_seq <= marks.acknowledged {
                continue;
            }
            let others = holders
                .iterate_others(owner_id)
                .filter(|&(_, held_seq)| held_seq >= entrusted_seq);
            let other_ids: Vec<_> = others.map(|(holder_id, _)| holder_id).collect();
            let after_seq = marks.acknowledged.max(marks.redeposited);
            if !other_ids.is_empty() {
                self.check_holders(owner_id, &other_ids, &review.timers);
            } else if after_seq < entrusted_seq {
                // An owner that answers fetches the records by itself.
                let silent_since = self.state.peers[&owner_id].liveness.silent_since;
                if review
                    .timers
                    .is_due(silent_since.unwrap_or(review.timers.now) + poll_timeout)
                {
                    let record = self.state.streams[&id.author].read_record(
                        &mut self.database,
                        id.index,
                        entrusted_seq,
                    )?;
                    let range = RecordRange {
                        author: id.author,
                        after_seq,
                        last: record.id.position,
                    };
                    review.redeposits.entry(owner_id).or_default().push(range);
                } else if silent_since.is_none() && !self.is_polled(owner_id) {
                    self.poll_peer_fully(owner_id);
                }
            }
        }
        Ok(())
    }

    /// Starts the redeposits that the review has found necessary, and releases those that a second
    /// holder has made unnecessary.
    pub(super) fn review_redeposits(
        &mut self,
        all_holders: &[(BranchId, Holders)],
        review: &mut Review,
    ) {
        for (owner_id, mut ranges) in std::mem::take(&mut review.redeposits) {
            let peer = self.state.get_peer_mut(owner_id);
            // Stopping at pressure leaves room in the mailbox for new records and statuses.
            if peer.repair.transfer.is_none() && !peer.outbox.is_under_pressure {
                ranges.truncate(MAX_REPAIR_RANGES);
                peer.repair.transfer = Some(Transfer::new(
                    self.rng.random(),
                    TransferPurpose::Redeposit,
                    ranges.into(),
                ));
            }
        }
        for (&owner_id, peer) in &self.state.peers {
            let has_second_holder = |(id, holders): &(BranchId, Holders)| {
                let marks = self.state.get_branch(*id).get_marks(owner_id);
                marks.redeposited <= marks.acknowledged.max(holders.find_held_seq(owner_id))
            };
            if peer.custody.has_redeposit
                && peer.repair.transfer.is_none()
                && all_holders.iter().all(has_second_holder)
            {
                review.plans.entry(owner_id).or_default().includes_redeposit = true;
            }
        }
    }

    /// Polls one of `holder_ids` if none has been heard from for long, and all if it does not answer.
    ///
    /// The period grows with their number: the risk that one is left falls, and the traffic of the
    /// whole group stays at about one exchange per `release_after`.
    fn check_holders(&mut self, owner_id: DeviceId, holder_ids: &[DeviceId], timers: &Timers) {
        let timing = self.get_timing();
        let get_liveness = |holder_id: &DeviceId| &self.state.peers[holder_id].liveness;
        let Some(&latest_id) = holder_ids
            .iter()
            .max_by_key(|holder_id| get_liveness(holder_id).heard_at)
        else {
            return;
        };
        let latest = get_liveness(&latest_id);
        if !timers.is_due(latest.heard_at + timing.release_after * (holder_ids.len() as u32 + 1)) {
            return;
        }
        let has_timed_out =
            timers.is_due(latest.silent_since.unwrap_or(timers.now) + timing.get_poll_timeout());
        let polled_ids = if has_timed_out {
            holder_ids
        } else {
            &[latest_id]
        };
        // The owner too: it may have caught up and told only an author that is gone.
        for &peer_id in polled_ids.iter().chain([&owner_id]) {
            if !self.is_polled(peer_id) {
                self.poll_peer(peer_id);
                timers.wake_at(timers.now + timing.get_holder_timeout());
            }
        }
    }
}
