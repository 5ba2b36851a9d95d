//! Releases what no watermark covers: unread answers, and the start of a refused copy.

use sorrel_wire::mailbox::RefusalReason;

use super::Planner;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::delivery::evictions::PrefixRelease;
use crate::delivery::outbox::OwnStream;
use crate::message::RecordRange;

impl Planner<'_> {
    /// Releases the confirmed cells of the copy that the mailbox of `owner_id` has refused, to make room
    /// for the remaining ones. Returns whether that copy still needs a second holder.
    pub(super) fn release_refused_prefix(
        &mut self,
        stream: &OwnStream,
        owner_id: DeviceId,
    ) -> bool {
        let (id, now) = (stream.get_branch_id(), self.context.timers.get_now());
        let progress = self.inputs.outbox.get_partial_upload(owner_id);
        let Some((blob_id, cell_count)) = progress.filter(|(blob_id, _)| {
            blob_id.sender == stream.sender && self.is_copy_refused(owner_id)
        }) else {
            return false;
        };
        if !self.list_kept(id, owner_id).contains(&(blob_id.seq - 1)) {
            return true;
        }
        // An upload that has restarted can stop at the same cell again.
        let previous = self.inputs.evictions.get_prefix_release(owner_id);
        let is_repeat = previous.is_some_and(|previous| {
            (previous.blob_id, previous.cell_count) == (blob_id, cell_count)
                && !self
                    .schedule_unless_due(previous.started_at + self.context.timing.release_after)
        });
        if !is_repeat && !self.inputs.releases.has_copies(owner_id) {
            let copies = self.announce_release(owner_id, id, blob_id.seq - 1..blob_id.seq, None);
            let inputs = &mut self.inputs;
            let release = PrefixRelease {
                blob_id,
                cell_count,
                started_at: now,
            };
            inputs.evictions.record_prefix_release(owner_id, release);
            (inputs.releases).push_prefix(owner_id, inputs.group.epoch, copies, cell_count);
        }
        false
    }

    /// An answer that its requester leaves unread would keep the mailbox under pressure for good, so it is
    /// halved until the pressure ends. One message stays unless own copies are refused, so that a repair
    /// advances however rarely the requester wakes.
    pub(super) fn release_unread_answers(&mut self) -> StorageResult {
        let (group, timing) = (self.inputs.group, self.context.timing);
        for owner_id in group.iterate_peer_ids() {
            let transfers = &*self.inputs.transfers;
            let Some(ranges) =
                transfers.list_filling_ranges(owner_id, self.is_under_pressure(owner_id))
            else {
                continue;
            };
            let confirmed_count = transfers.count_confirmed_messages(owner_id);
            let is_copy_refused = self.is_copy_refused(owner_id);
            // An answer's only message may exceed the quota, and then advances with each read.
            let is_answer_refused = confirmed_count > 0
                && transfers.get_refusal(owner_id) == Some(RefusalReason::MailboxQuota);
            let timeout = match is_copy_refused || is_answer_refused {
                true => timing.get_presence_timeout(),
                false => timing.release_after,
            };
            if self.schedule_unless_due(self.inputs.peers.get_heard_at(owner_id) + timeout)
                && !self.inputs.releases.has_answer(owner_id)
                && self.are_ranges_kept(&ranges, owner_id)?
            {
                let kept_count = (confirmed_count + usize::from(!is_copy_refused)) / 2;
                let messages = (self.inputs.transfers).truncate_answer(
                    owner_id,
                    kept_count,
                    &mut self.context.timers,
                );
                self.inputs
                    .releases
                    .push_answer(owner_id, group.epoch, messages);
            }
        }
        Ok(())
    }

    /// Forgets the answers in sealed mailboxes that their owner has drained, and releases the unread ones.
    pub(super) fn release_retired_answers(&mut self) -> StorageResult {
        let peers = self.inputs.peers;
        for index in (0..self.inputs.transfers.get_retired_answers().len()).rev() {
            let answer = &self.inputs.transfers.get_retired_answers()[index];
            let (owner_id, epoch, ranges) = (answer.owner_id, answer.epoch, answer.ranges.clone());
            let deadline = peers.get_heard_at(owner_id) + self.context.timing.release_after;
            if epoch < peers.get_undrained_epoch(owner_id) {
                self.inputs.transfers.take_retired_answer(index);
            } else if self.schedule_unless_due(deadline)
                && self.are_ranges_kept(&ranges, owner_id)?
            {
                let answer = self.inputs.transfers.take_retired_answer(index);
                self.inputs
                    .releases
                    .push_answer(owner_id, epoch, answer.messages);
            }
        }
        Ok(())
    }

    fn is_copy_refused(&self, owner_id: DeviceId) -> bool {
        self.inputs.outbox.get_stored_refusal(owner_id) == Some(RefusalReason::MailboxQuota)
    }

    /// Returns whether a second holder keeps for `owner_id` every blob of `ranges` that this device has.
    fn are_ranges_kept(
        &mut self,
        ranges: &[RecordRange],
        owner_id: DeviceId,
    ) -> StorageResult<bool> {
        let history = self.inputs.history;
        for range in ranges {
            let id = history.locate_record(range.get_last_id(), &mut self.context.database)?;
            let is_kept = id.is_some_and(|id| {
                let stream = history.get_stream_of(id);
                let after_seq = range.after_seq.max(stream.find_pruned_seq(id.index));
                range.last.seq <= self.find_releasable_seq(id, owner_id)
                    && self.find_unheld_seq(id, range.last.seq, owner_id) <= after_seq
            });
            if !is_kept {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
