//! Events for the app. They are derived from the state that a commit is about to store, so a process
//! also reports what another process on the same storage has achieved, and a rollback loses none.

use std::collections::BTreeMap;

use sorrel_wire::mailbox::RefusalReason;

use crate::base::database::Database;
use crate::base::error::Rejection;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::SyncState;
use crate::delivery::outbox::OwnStream;
use crate::device::components::Components;
use crate::history::History;
use crate::roster::{ChangeId, Epoch, Roster};

/// A change since the device was opened.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// An own blob or deletion has become [`Sent`](crate::BlobState::Sent).
    Sent {
        /// The ID under which it was queued.
        sender: DeviceId,
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key, unless another process has pruned the blob since. A deletion erases the key too,
        /// so only a client that has accepted the blob then still has it.
        key: Option<String>,
    },
    /// An own blob or deletion has become [`Delivered`](crate::BlobState::Delivered) for the first time.
    Delivered {
        /// The ID under which it was queued.
        sender: DeviceId,
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key, unless another process has pruned the blob since. A deletion erases the key too,
        /// so only a client that has accepted the blob then still has it.
        key: Option<String>,
    },
    /// The relay refuses one recipient's copy of an own blob, or of an earlier one. That includes the
    /// history of a new member. The upload is retried. Reported once per blob and recipient.
    Refused {
        /// The ID under which it was queued.
        sender: DeviceId,
        /// Its sequence number.
        seq: u64,
        /// Its idempotency key, unless another process has pruned the blob since.
        key: Option<String>,
        /// The owner of the mailbox.
        recipient: DeviceId,
        /// The limit that was reached.
        reason: RefusalReason,
    },
    /// [`Device::read_inbox`](crate::Device::read_inbox) has new entries.
    InboxAdvanced,
    /// The device is [`SyncState::Waiting`]. Repeated as its fields change.
    Waiting {
        /// The number of blobs that are known to be missing.
        missing: u64,
        /// The members that have not answered.
        silent_members: Vec<DeviceId>,
    },
    /// The device is [`SyncState::Synced`]. Reported after each drain, and after `Waiting`.
    Synced {
        /// The number of members, this device included.
        members: usize,
        /// The number of [deferred](crate::InboxContent::Deferred) blobs that may still arrive.
        deferred_count: u64,
    },
    /// The storage is a backup or a clone, and continues as a new device. The inbox may repeat blobs
    /// that the app saw after the backup was made.
    Restored {
        /// The new ID.
        device_id: DeviceId,
        /// It stays a member, since the original may be in use. Ask the user whether to remove it.
        previous_id: DeviceId,
    },
    /// Another device has joined.
    MemberAdded {
        /// Its ID.
        device_id: DeviceId,
        /// Its name, which may contain control characters.
        name: String,
        /// The member that added it.
        added_by: DeviceId,
        /// The member of which it is a backup or a clone.
        previous_id: Option<DeviceId>,
    },
    /// Another device is no member any more.
    MemberRemoved {
        /// Its ID.
        device_id: DeviceId,
        /// Its name, which may contain control characters.
        name: String,
        /// The member that removed it, or `device_id` if it has left.
        removed_by: DeviceId,
    },
    /// A roster change of this storage has ended.
    ChangeFinished {
        /// The change.
        change_id: ChangeId,
        /// `Ok` if it is committed.
        result: Result<(), Rejection>,
    },
    /// During the upgrade from format version 1, a device that this one does not count as a member
    /// has tried to start the group's log. Members that still count it may have followed it, and have
    /// to be linked again.
    UpgradeConflict,
    /// This device was removed from its group, or has left it.
    Removed,
    /// The device is [`SyncState::Forked`].
    Forked,
}

/// What this process has told the app.
#[derive(Clone)]
pub(super) struct Reported {
    /// One per identity.
    streams: Vec<ReportedStream>,
    inbox_count: u64,
    epoch: Option<u64>,
    finished_change_count: u64,
    has_upgrade_conflict: bool,
    sync_state: SyncState,
}

#[derive(Clone, Default)]
struct ReportedStream {
    sent_seq: u64,
    delivered_seq: u64,
    refused_seqs: BTreeMap<DeviceId, u64>,
}

impl Reported {
    pub fn new(components: &Components) -> Self {
        let streams = components
            .outbox
            .get_streams()
            .iter()
            .map(|stream| ReportedStream {
                sent_seq: stream.sent_seq,
                delivered_seq: stream.delivered_seq,
                refused_seqs: BTreeMap::new(),
            });
        Self {
            streams: streams.collect(),
            inbox_count: components.count_readable_entries(),
            epoch: components.roster.get_epoch(),
            finished_change_count: components.changes.count_finished(),
            has_upgrade_conflict: components.import.has_conflict(),
            sync_state: SyncState::Draining,
        }
    }

    pub fn forget_sync_state(&mut self) {
        self.sync_state.forget_drain();
    }

    /// Returns the events that are new, and counts them as reported.
    pub fn derive_events(
        &mut self,
        components: &Components,
        sync_state: &SyncState,
        database: &mut Database,
    ) -> StorageResult<Vec<Event>> {
        let (mut events, streams) = (Vec::new(), components.outbox.get_streams());
        for index in self.streams.len()..streams.len() {
            let (device_id, previous_id) = (streams[index].sender, streams[index - 1].sender);
            events.push(Event::Restored {
                device_id,
                previous_id,
            });
            self.streams.push(ReportedStream::default());
        }
        let (roster, own_id) = (&components.roster, components.identities.get_current_id());
        if let Some(epoch) = roster.get_epoch() {
            for number in self
                .epoch
                .replace(epoch)
                .unwrap_or(roster.get_first_epoch())
                + 1..=epoch
            {
                derive_roster_events(&Epoch::load(number, database)?, roster, own_id, &mut events);
            }
        }
        if components.import.has_conflict() && !self.has_upgrade_conflict {
            self.has_upgrade_conflict = true;
            events.push(Event::UpgradeConflict);
        }
        let inbox_count = components.count_readable_entries();
        if std::mem::replace(&mut self.inbox_count, inbox_count) < inbox_count {
            events.push(Event::InboxAdvanced);
        }
        for (stream, reported) in streams.iter().zip(&mut self.streams) {
            reported.derive_events(stream, components, database, &mut events)?;
        }
        for (change_id, result) in components
            .changes
            .iterate_results(self.finished_change_count)
            .cloned()
        {
            events.push(Event::ChangeFinished { change_id, result });
        }
        self.finished_change_count = components.changes.count_finished();
        if self.sync_state != *sync_state {
            self.sync_state = sync_state.clone();
            events.extend(match sync_state.clone() {
                SyncState::Draining | SyncState::NotInGroup => None,
                SyncState::Waiting {
                    missing,
                    silent_members,
                } => Some(Event::Waiting {
                    missing,
                    silent_members,
                }),
                SyncState::Synced {
                    members,
                    deferred_count,
                } => Some(Event::Synced {
                    members,
                    deferred_count,
                }),
                SyncState::Removed => Some(Event::Removed),
                SyncState::Forked => Some(Event::Forked),
            });
        }
        Ok(events)
    }
}

impl ReportedStream {
    fn derive_events(
        &mut self,
        stream: &OwnStream,
        components: &Components,
        database: &mut Database,
        events: &mut Vec<Event>,
    ) -> StorageResult {
        let (sender, history) = (stream.sender, &components.history);
        let sent = take_blobs(
            stream,
            &mut self.sent_seq,
            stream.sent_seq,
            history,
            database,
        )?;
        events.extend(
            sent.into_iter()
                .map(|(seq, key)| Event::Sent { sender, seq, key }),
        );
        let delivered = take_blobs(
            stream,
            &mut self.delivered_seq,
            stream.delivered_seq,
            history,
            database,
        )?;
        events.extend(delivered.into_iter().map(|(seq, key)| Event::Delivered {
            sender,
            seq,
            key,
        }));
        for (recipient, reason) in components.outbox.iterate_refusals() {
            let refused_seq = self.refused_seqs.entry(recipient).or_default();
            *refused_seq = stream
                .get_uploaded_seq(recipient, history)
                .max(*refused_seq);
            let refused = take_blobs(
                stream,
                refused_seq,
                stream.get_head_seq(history),
                history,
                database,
            )?;
            events.extend(refused.into_iter().map(|(seq, key)| Event::Refused {
                sender,
                seq,
                key,
                recipient,
                reason,
            }));
        }
        Ok(())
    }
}

fn derive_roster_events(epoch: &Epoch, roster: &Roster, own_id: DeviceId, events: &mut Vec<Event>) {
    let Some((_, entry)) = &epoch.entry else {
        return;
    };
    for (device_id, listing) in roster.iterate_listings().filter(|&(id, _)| id != own_id) {
        let (name, author) = (
            || listing.member.public_identity.name.clone(),
            entry.body.author,
        );
        if listing.first_epoch == epoch.number {
            let previous_id = listing.member.previous_id;
            events.push(Event::MemberAdded {
                device_id,
                name: name(),
                added_by: author,
                previous_id,
            });
        } else if listing.end_epoch == Some(epoch.number) {
            events.push(Event::MemberRemoved {
                device_id,
                name: name(),
                removed_by: author,
            });
        }
    }
}

/// Advances `reported_seq` to `through_seq`. Returns the number and the key of each blob on the way
/// that the app has sent from this storage.
fn take_blobs(
    own_stream: &OwnStream,
    reported_seq: &mut u64,
    through_seq: u64,
    history: &History,
    database: &mut Database,
) -> StorageResult<Vec<(u64, Option<String>)>> {
    let mut blobs = Vec::new();
    if *reported_seq < through_seq {
        let stream = history.get_stream_of(own_stream.get_branch_id());
        let mut reader = stream.read_branch(0, *reported_seq, through_seq);
        while let Some(mut record) = reader.read_next(stream, database)? {
            if record.is_local() {
                blobs.push((record.id.position.seq, record.take_key()));
            }
        }
        *reported_seq = through_seq;
    }
    Ok(blobs)
}
