//! Events for the app. They are derived from the state that a commit is about to store, so a process
//! also reports what another process on the same storage has achieved.

use std::collections::BTreeMap;

use sorrel_wire::mailbox::RefusalReason;

use super::Device;
use super::repair::GapState;
use crate::error::DeviceError;
use crate::history::{BranchReader, Origin};
use crate::identity::DeviceId;
use crate::state::{JoinProgress, State};
use crate::storage::{Storage, StorageError};

/// A change since the device was opened.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// An own blob has become [`Sent`](super::BlobState::Sent).
    Sent {
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key.
        key: Option<String>,
    },
    /// An own blob has become [`Delivered`](super::BlobState::Delivered).
    Delivered {
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key.
        key: Option<String>,
    },
    /// The relay refuses one recipient's copy of an own blob, or of an earlier one. The upload is
    /// retried. Reported once per blob and recipient.
    Refused {
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key.
        key: Option<String>,
        /// The owner of the mailbox.
        recipient: DeviceId,
        /// The limit that was reached.
        reason: RefusalReason,
    },
    /// [`Device::read_inbox`] has new entries.
    InboxAdvanced,
    /// The mailbox is drained, and blobs that are known to exist must come from a peer. Repeated as
    /// their number changes.
    Waiting {
        /// The number of those blobs.
        missing: u64,
    },
    /// The device is in a group, its mailbox is drained, and no gap is known. Reported once per
    /// connection, after `Waiting`, and when `members` changes.
    Synced {
        /// The number of members, this device included.
        members: usize,
    },
    /// The storage was restored from a backup or cloned. The device fetches what it has lost, so the
    /// inbox may repeat blobs that the app saw after the backup was made.
    Restored,
    /// This device was removed from its group.
    Removed,
}

/// What this process has told the app.
#[derive(Clone)]
pub(super) struct Reported {
    sent_seq: u64,
    delivered_seq: u64,
    refused_seqs: BTreeMap<DeviceId, u64>,
    inbox_count: u64,
    restore_count: u64,
    is_removed: bool,
    /// The last `Waiting` or `Synced`.
    sync_event: Option<Event>,
}

impl Reported {
    pub fn new(state: &State) -> Self {
        Self {
            sent_seq: state.core.sent_seq,
            delivered_seq: state.core.delivered_seq,
            refused_seqs: BTreeMap::new(),
            inbox_count: state.core.inbox.count_appended(),
            restore_count: state.core.restore.count,
            is_removed: false,
            sync_event: None,
        }
    }

    pub fn forget_sync_state(&mut self) {
        self.sync_event = None;
    }
}

impl<S: Storage> Device<S> {
    /// Returns the new events, and what has been reported once the commit succeeds.
    pub(super) fn derive_events(&mut self) -> Result<(Reported, Vec<Event>), StorageError> {
        let (mut reported, mut events) = (self.reported.clone(), Vec::new());
        let core = &self.state.core;
        let (sent_seq, delivered_seq) = (core.sent_seq, core.delivered_seq);
        if std::mem::replace(&mut reported.restore_count, core.restore.count) < core.restore.count {
            events.push(Event::Restored);
        }
        if std::mem::replace(&mut reported.inbox_count, core.inbox.count_appended())
            < core.inbox.count_appended()
        {
            events.push(Event::InboxAdvanced);
        }
        self.report_blobs(&mut reported.sent_seq, sent_seq, |seq, key| {
            events.push(Event::Sent { seq, key })
        })?;
        self.report_blobs(&mut reported.delivered_seq, delivered_seq, |seq, key| {
            events.push(Event::Delivered { seq, key })
        })?;
        let refusals = self
            .lanes
            .iter()
            .filter_map(|(&peer_id, lane)| Some((peer_id, lane.outbox.refusal?)));
        for (recipient, reason) in refusals.collect::<Vec<_>>() {
            let refused_seq = reported.refused_seqs.entry(recipient).or_default();
            *refused_seq = self
                .get_outbox_seq(recipient)
                .max(sent_seq)
                .max(*refused_seq);
            let head_seq = self.get_own_head_seq();
            self.report_blobs(refused_seq, head_seq, |seq, key| {
                events.push(Event::Refused {
                    seq,
                    key,
                    recipient,
                    reason,
                })
            })?;
        }

        let is_removed = matches!(self.require_membership(), Err(DeviceError::Removed));
        if !std::mem::replace(&mut reported.is_removed, is_removed) && is_removed {
            events.push(Event::Removed);
        }
        if let Some(event) = self
            .get_sync_event()
            .filter(|event| reported.sync_event.as_ref() != Some(event))
        {
            reported.sync_event = Some(event.clone());
            events.push(event);
        }
        Ok((reported, events))
    }

    fn get_sync_event(&self) -> Option<Event> {
        if !self.is_drained() || !self.is_member() {
            return None;
        }
        match self.gaps.state {
            GapState::Waiting { missing_count } => Some(Event::Waiting {
                missing: missing_count,
            }),
            GapState::None
                if self.state.core.progress == JoinProgress::Joined
                    && self.are_old_mailboxes_drained() =>
            {
                Some(Event::Synced {
                    members: self.state.iterate_recipients().count() + 1,
                })
            }
            GapState::None | GapState::Undecided => None,
        }
    }

    /// Advances `reported_seq` to `through_seq`, and passes each blob on the way that the app sent
    /// from this storage to `report`.
    fn report_blobs(
        &mut self,
        reported_seq: &mut u64,
        through_seq: u64,
        mut report: impl FnMut(u64, Option<String>),
    ) -> Result<(), StorageError> {
        if *reported_seq < through_seq {
            let stream = &self.state.streams[&self.identity.device_id];
            let mut reader = BranchReader::new(stream.author, 0, *reported_seq, through_seq);
            while let Some(record) = reader.read_next(stream, &mut self.database)? {
                if let Origin::Local(key) = record.origin {
                    report(record.id.position.seq, key);
                }
            }
            *reported_seq = through_seq;
        }
        Ok(())
    }
}
