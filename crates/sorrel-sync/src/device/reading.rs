//! What the app reads from a device.

use std::time::Duration;

use sorrel_wire::mailbox::RefusalReason;

use super::Device;
use crate::error::DeviceError;
use crate::identity::DeviceId;
use crate::inbox::{Cursor, InboxEntry};
use crate::storage::Storage;

/// A snapshot of a device.
#[derive(Debug, Clone)]
pub struct Status {
    /// This device.
    pub device_id: DeviceId,
    /// The members, this device included. Empty while it waits to be added.
    pub members: Vec<MemberStatus>,
    /// Own blobs that are queued.
    pub queued_count: u64,
    /// Own blobs that are sent and not delivered.
    pub sent_count: u64,
    /// Own blobs that are delivered.
    pub delivered_count: u64,
    /// Blobs that are known to exist and have not arrived.
    pub missing_count: u64,
    /// Entries in the inbox.
    pub inbox_count: u64,
    /// Own blobs in any state, pruned ones included. It grows without a send when peers return
    /// blobs to a device that was restored from a backup.
    pub own_blob_count: u64,
}

/// One member, and the state of this device's blobs for that recipient.
#[derive(Debug, Clone)]
pub struct MemberStatus {
    /// The member.
    pub device_id: DeviceId,
    /// The name that it was created with. It may contain control characters.
    pub name: String,
    /// Blobs whose copy the relay has not confirmed.
    pub queued_count: u64,
    /// Blobs that wait for it, in its mailbox or with holders.
    pub sent_count: u64,
    /// Blobs that it has acknowledged, or that were sent before it was added.
    pub delivered_count: u64,
    /// Why the relay refused its queued copies or, if it has none, a roster change or acknowledgment.
    pub refusal: Option<RefusalReason>,
}

impl<S: Storage> Device<S> {
    /// Returns up to `limit` entries after `after`, fewer once they total 4 MiB. An empty result
    /// means that there are no more.
    pub fn read_inbox(
        &mut self,
        after: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<InboxEntry>, DeviceError> {
        self.transact(|device| {
            let after = device.validate_cursor(after)?;
            Ok(device
                .state
                .core
                .inbox
                .read(&mut device.database, after, limit)?)
        })
    }

    /// Returns a snapshot of the members, the outbox and the inbox.
    pub fn get_status(&mut self) -> Result<Status, DeviceError> {
        self.transact(|device| {
            let (state, head_seq) = (&device.state, device.get_own_head_seq());
            let members = state
                .roster
                .iterate_members()
                .filter_map(|member_id| device.get_member_status(member_id));
            Ok(Status {
                device_id: device.identity.device_id,
                members: members.collect(),
                queued_count: head_seq - state.core.sent_seq,
                sent_count: state.core.sent_seq - state.core.delivered_seq,
                delivered_count: state.core.delivered_seq,
                missing_count: state
                    .streams
                    .values()
                    .map(|stream| stream.count_awaited_records())
                    .sum(),
                inbox_count: state.core.inbox.count_stored(),
                own_blob_count: device.count_own_blobs(),
            })
        })
    }

    pub(super) fn validate_cursor(
        &mut self,
        cursor: Option<Cursor>,
    ) -> Result<Cursor, DeviceError> {
        let cursor = cursor.unwrap_or_default();
        if self.state.core.inbox.contains(&mut self.database, cursor)? {
            return Ok(cursor);
        }
        self.request_restore_check(Duration::ZERO);
        Err(DeviceError::UnknownCursor)
    }

    fn get_member_status(&self, device_id: DeviceId) -> Option<MemberStatus> {
        let head_seq = self.get_own_head_seq();
        let (sent_seq, delivered_seq, refusal) = match self.state.peers.get(&device_id) {
            Some(peer) if !peer.is_recipient() => return None,
            Some(peer) => (
                (self.get_outbox_seq(device_id)).max(peer.outbox.owed_after_seq),
                self.get_delivered_seq(device_id),
                peer.outbox.refusal,
            ),
            None => (head_seq, head_seq, None),
        };
        Some(MemberStatus {
            device_id,
            name: self.state.roster.get_card(device_id)?.name.clone(),
            queued_count: head_seq - sent_seq,
            sent_count: sent_seq - delivered_seq,
            delivered_count: delivered_seq,
            refusal: match sent_seq < head_seq {
                true => refusal,
                false => (self.lanes.get(&device_id)).and_then(|lane| lane.control.refusal),
            },
        })
    }
}
