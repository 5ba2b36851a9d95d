//! Selects the recipients that share one upload of a run (`journal/decisions/upload-once.md`).
//!
//! Recipients wait for others only while they have open requests themselves. So no timer is needed,
//! and a mailbox that does not answer stops no other.

use super::Outbox;
use super::uploads::Label;
use crate::base::identity::DeviceId;
use crate::transport::context::Context;
use crate::transport::upload::Upload;

impl Outbox {
    /// Returns the recipients that get a request in the turn of `first_id`: all that need the same run.
    pub(super) fn select_recipients(&self, first_id: DeviceId, context: &Context) -> Vec<DeviceId> {
        let first = self.uploads.get(&first_id).map(|peer| &peer.upload);
        let Some(first) =
            first.filter(|first| !first.is_empty() && context.session.can_send_data())
        else {
            return Vec::new();
        };
        let run = first.find_next_run(context);
        if run.is_none() {
            return vec![first_id];
        }
        let (mut recipients, mut threshold_cells) = (Vec::new(), usize::MAX);
        for (&peer_id, peer) in &self.uploads {
            if peer.upload.find_next_run(context) == run {
                recipients.push((peer.upload.count_open_cells(), peer_id));
            } else if is_closely_behind(&peer.upload, first)
                && let Some(cell_count) = peer.upload.find_catch_up_threshold(context)
            {
                threshold_cells = threshold_cells.min(cell_count);
            }
        }
        recipients.sort_unstable();
        let room_count = context.session.count_free_data_requests();
        let should_await_peer = recipients[0].0 >= threshold_cells;
        // If most have no open request, stalled mailboxes hold the room.
        let should_await_room =
            recipients.len() > room_count && recipients[(recipients.len() - 1) / 2].0 > 0;
        if should_await_peer || should_await_room {
            return Vec::new();
        }
        Vec::from_iter(recipients.iter().take(room_count).map(|&(_, id)| id))
    }
}

/// Returns whether `upload` is not ahead of `leader`, and has queued its blob or the preceding one.
fn is_closely_behind(upload: &Upload<Label>, leader: &Upload<Label>) -> bool {
    let (Some((label, index)), Some((leader_label, leader_index))) =
        (upload.find_next_cell(), leader.find_next_cell())
    else {
        return false;
    };
    let last_label = upload.iterate_labels().next_back().unwrap_or(label);
    label.id.sender == leader_label.id.sender
        && (label.id.seq, index) <= (leader_label.id.seq, leader_index)
        && last_label.id.seq + 1 >= leader_label.id.seq
}
