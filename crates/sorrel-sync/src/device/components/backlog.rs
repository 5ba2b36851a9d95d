//! Tells the device and its [`Syncs`](crate::device::syncs::Syncs) what is left to upload, apart from what is refused or delayed.

use std::ops::Range;

use super::Components;
use crate::base::record::BlobId;
use crate::delivery::transfers::TransferId;
use crate::device::syncs::ControlTask;
use crate::peers::wake_ups::is_will_removal_due;
use crate::transport::context::Context;

impl Components {
    pub fn list_own_head_seqs(&self) -> Vec<u64> {
        let streams = self.outbox.get_streams().iter();
        Vec::from_iter(streams.map(|stream| stream.get_head_seq(&self.history)))
    }

    /// Lists, for each own stream, the blob through which every copy is confirmed, refused or deferred.
    pub fn list_attempted_ids(&self) -> Vec<BlobId> {
        let streams = self.outbox.get_streams().iter();
        Vec::from_iter(streams.map(|stream| BlobId {
            sender: stream.sender,
            // No data is uploaded before those changes.
            seq: match self.changes.has_imported() {
                true => 0,
                false => self.outbox.find_attempted_seq(stream, &self.history),
            },
        }))
    }

    /// Returns whether an own blob through `head_seqs`, or one of `transfer_ids`, is being uploaded.
    pub fn is_uploading_data(&self, head_seqs: &[u64], transfer_ids: &[TransferId]) -> bool {
        let mut ids = self.list_attempted_ids().into_iter().zip(head_seqs);
        ids.any(|(id, &head_seq)| id.seq < head_seq)
            || self.transfers.is_busy_with(transfer_ids, &self.evictions)
    }

    /// Returns whether the relay has shown, since the last requested drain began, that the roster is current
    /// and that this storage is no copy.
    pub fn is_freshly_checked(&self, context: &Context) -> bool {
        self.is_writable(context) && self.reader.is_freshly_checked()
    }

    /// Returns whether anything is left to upload.
    pub fn is_busy(&self, context: &Context) -> bool {
        self.outbox.is_busy()
            || self.is_drained(context) && self.transfers.is_busy()
            || self.iterate_control_backlog(context).next().is_some()
    }

    /// Iterates over the unfinished control tasks, each with its remaining part.
    pub fn iterate_control_backlog(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (ControlTask, Range<u64>)> {
        let is_drained = self.is_drained(context);
        // A device that waits to be added keeps reading its welcome.
        let open_requests = (context.session.has_open_requests()
            && self.roster.get_epoch().is_some())
        .then(|| (ControlTask::OpenRequests, context.session.get_open_tags()));
        let single_tasks = [
            (ControlTask::Registration, self.registration.is_busy()),
            (ControlTask::WillRemoval, is_will_removal_due(context)),
            (
                ControlTask::Changes,
                is_drained && self.changes.has_queued(),
            ),
            (
                ControlTask::ResidueChecks,
                is_drained && self.residue_checks.is_busy(),
            ),
            (ControlTask::Replay, is_drained && self.replay.is_busy()),
        ];
        let single_tasks = (single_tasks.into_iter())
            .filter_map(|(task, is_busy)| is_busy.then_some((task, 0..1)));
        let wake_ups = (self.wake_ups.iterate_backlog(context))
            .map(|(id, changes)| (ControlTask::WakeUp(id), changes));
        let releases =
            (self.releases.iterate_backlog()).map(|(id, tasks)| (ControlTask::Release(id), tasks));
        let statuses = (self.group.iter().flat_map(|group| group.iterate_peer_ids()))
            .filter(|&id| self.exchange.is_busy(id, &context.timers))
            .map(|id| {
                (
                    ControlTask::Status(id),
                    self.exchange.get_backlog(id, &context.timers),
                )
            });
        (open_requests
            .into_iter()
            .chain(single_tasks)
            .chain(wake_ups))
        .chain(releases.chain(statuses).take_while(move |_| is_drained))
    }
}
