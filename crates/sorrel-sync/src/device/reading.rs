//! What the app reads from a device, and deletes once it has read it.

use std::collections::BTreeMap;
use std::time::SystemTime;

use sorrel_wire::mailbox::RefusalReason;

use super::Device;
use super::send_keys::pack_old_keys;
use crate::base::database::Database;
use crate::base::error::DeviceError;
use crate::base::identity::DeviceId;
use crate::base::storage::Storage;
use crate::base::time::Clock;
use crate::changes::RequestedChange;
use crate::completeness::WaitCause;
use crate::device::components::Components;
use crate::history::{
    Cursor, InboxEntry, PRUNED_ENTRY_BYTES, PruneStep, mark_late_duplicates, pack_old_hashes,
};
use crate::peers::holders::Holders;
use crate::roster::Member;

/// A snapshot of a device. Its own blobs include those of its earlier IDs.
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
    /// Own blobs that every member has acknowledged.
    pub delivered_count: u64,
    /// Blobs that are known to exist, and that the device waits for.
    pub missing_count: u64,
    /// Blobs that the inbox has [deferred](crate::InboxContent::Deferred), and that may still arrive.
    pub deferred_count: u64,
    /// The members that may have missing blobs, or that could say which exist, and have not answered.
    pub silent_members: Vec<DeviceId>,
    /// Why the device does not know which blobs exist, if it does not. It outlasts an abandonment while no blob
    /// can become `sent`.
    pub wait_cause: Option<WaitCause>,
    /// Stored blobs of any sender that no other member has received, or that a member lacks and no
    /// other is known to keep for it. Wiping this device could lose them. Each blob whose deletion waits
    /// to be signed counts too.
    pub exclusive_count: u64,
    /// Entries in the inbox.
    pub inbox_count: u64,
    /// The last entry that was pruned, if any. It is the oldest valid cursor.
    pub pruned_cursor: Option<Cursor>,
    /// Own blobs in any state, pruned ones included.
    pub own_blob_count: u64,
    /// Roster changes that are neither committed nor rejected.
    pub pending_change_count: usize,
    /// Those of them that `members` does not show yet, in order.
    pub queued_changes: Vec<RequestedChange>,
}

/// One member, and the state of this device's blobs for that recipient.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Debug, Clone)]
pub struct MemberStatus {
    /// The member.
    pub device_id: DeviceId,
    /// The name that it was created with. It may contain control characters.
    pub name: String,
    /// Own blobs whose copy the relay has not confirmed.
    pub queued_count: u64,
    /// Own blobs that wait for it, in its mailbox or with holders.
    pub sent_count: u64,
    /// Own blobs that it has acknowledged.
    pub delivered_count: u64,
    /// Why the relay refuses its queued copies, the history that it has asked for, or a status.
    pub refusal: Option<RefusalReason>,
    /// Whether it may add and remove devices.
    pub may_change_roster: bool,
    /// The device of which it is a restored backup or a clone.
    pub previous_id: Option<DeviceId>,
    /// Stored blobs of any sender that it has not acknowledged, or has reported as lost.
    pub unacknowledged_count: u64,
    /// It lacks own blobs from before it joined that did not fit its mailbox, and must request them from a holder.
    pub has_deferred_history: bool,
    /// When this device last read a message from it, by the own clock. `None` for this device, and for a
    /// member that has sent it none. A member that only reads another member's blobs sends none either.
    pub last_seen: Option<SystemTime>,
}

impl<S: Storage> Device<S> {
    /// Returns up to `limit` entries after `after`, fewer once they total 4 MiB. An empty result
    /// means that there are no more. A new device has none until the deletions of its adder have arrived.
    pub fn read_inbox(
        &mut self,
        after: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<InboxEntry>, DeviceError> {
        self.transact(|components, context| {
            let after = validate_cursor(after, components, &mut context.database)?;
            if components.count_readable_entries() == 0 {
                return Ok(Vec::new());
            }
            let database = &mut context.database;
            let mut entries = (components.history.get_inbox()).read(database, after, limit)?;
            mark_late_duplicates(&mut entries, database)?;
            Ok(entries)
        })
    }

    /// Deletes the inbox entries up to `through`, and the blobs that are out of the inbox and that
    /// every member has received, own ones with their keys. Returns the number of blobs deleted.
    ///
    /// A blob that a member lacks, or has reported as lost, is kept for repair, and a later call deletes
    /// it. A later member gets a loss report for the blobs that every member has pruned. The only member
    /// of a group keeps its own blobs, which no other device has ever had.
    pub fn prune(&mut self, through: Option<Cursor>) -> Result<u64, DeviceError> {
        Ok(self.prune_step(through, usize::MAX)?.blob_count)
    }

    /// Does the next part of [`Self::prune`]: about `max_bytes` of writes, and at least one blob. With a
    /// commit after each step, neither the time nor the space of a transaction grows with the history.
    pub fn prune_step(
        &mut self,
        through: Option<Cursor>,
        max_bytes: usize,
    ) -> Result<PruneStep, DeviceError> {
        self.transact(|components, context| {
            let through = validate_cursor(through, components, &mut context.database)?;
            components.resolve_omissions(context)?;
            let (holders, history) = (components.build_holders(), &components.history);
            let ids = history.iterate_branches().map(|(id, _)| id);
            let received_seqs =
                BTreeMap::from_iter(ids.map(|id| (id, holders.find_prunable_seq(history, id))));
            let Components {
                identities,
                roster,
                outbox,
                history,
                reassembly,
                ..
            } = components;
            reassembly.delete_applied(history, &mut context.database)?;
            let own_id = identities.get_current_id();
            let is_alone = roster.iterate_members().all(|(id, _)| id == own_id);
            let streams = outbox.get_streams().iter();
            let head_seqs = BTreeMap::from_iter(
                streams.map(|own| (own.get_branch_id(), own.get_head_seq(history))),
            );
            // The outbox uploads a blob that is not `sent` for each new member, and `delivered` has its key.
            let get_prunable_seq = |id| match outbox.find_stream(id) {
                Some(_) if is_alone => 0,
                Some(own) if own.delivered_seq < head_seqs[&id] => {
                    received_seqs[&id].min(own.delivered_seq)
                }
                _ => received_seqs[&id],
            };
            let (max_bytes, database) = (max_bytes.max(1), &mut context.database);
            let mut step = history.prune(through, get_prunable_seq, max_bytes, roster, database)?;
            let max_count = max_bytes.div_ceil(PRUNED_ENTRY_BYTES);
            step.is_finished = step.is_finished
                && history.pack_old_records(max_count, database)?
                && pack_old_keys(max_count, database)?
                && pack_old_hashes(max_count, database)?;
            if step.blob_count > 0 {
                context.status_pass.reset_backoff();
            }
            Ok(step)
        })
    }

    /// Returns the IDs that this device has had before its restores, oldest first.
    pub fn list_earlier_ids(&mut self) -> Result<Vec<DeviceId>, DeviceError> {
        self.transact(|components, _| {
            let identities = components.identities.get_all().iter();
            let mut ids = Vec::from_iter(identities.map(|identity| identity.device_id));
            ids.pop();
            Ok(ids)
        })
    }

    /// Returns the name of a current or former member.
    pub fn get_device_name(&mut self, device_id: DeviceId) -> Result<Option<String>, DeviceError> {
        self.transact(|components, _| {
            Ok(components
                .roster
                .get_public_identity(device_id)
                .map(|public_identity| public_identity.name.clone()))
        })
    }

    /// Returns a snapshot of the members, the outbox and the inbox.
    pub fn get_status(&mut self) -> Result<Status, DeviceError> {
        self.transact(|components, context| {
            let silent_members = components.list_silent_members(&mut context.database)?;
            let history = &components.history;
            let [head_count, sent_count, delivered_count] = sum_streams(components, |stream| {
                [stream.sent_seq, stream.find_delivered_seq(history)]
            });
            let (members, holders) = (
                components.roster.iterate_members(),
                components.build_holders(),
            );
            Ok(Status {
                device_id: components.identities.get_current_id(),
                members: members
                    .map(|(id, member)| {
                        build_member_status(
                            id,
                            member,
                            components,
                            &holders,
                            context.timers.get_clock(),
                        )
                    })
                    .collect(),
                queued_count: head_count - sent_count,
                sent_count: sent_count - delivered_count,
                delivered_count,
                missing_count: history
                    .count_awaited_blobs()
                    .max(components.reassembly.count_unassembled()),
                deferred_count: history.count_deferred(),
                silent_members,
                wait_cause: (components.find_wait_cause())
                    .or(components.completeness.find_send_wait_cause()),
                exclusive_count: holders.count_exclusive(history)
                    + components.deletions.count_due(),
                inbox_count: history.get_inbox().count_stored(),
                pruned_cursor: Some(history.get_inbox().get_pruned_cursor())
                    .filter(|&cursor| cursor != Cursor::default()),
                own_blob_count: head_count,
                pending_change_count: components.changes.count_pending(),
                queued_changes: components.changes.list_queued(),
            })
        })
    }
}

fn validate_cursor(
    cursor: Option<Cursor>,
    components: &Components,
    database: &mut Database,
) -> Result<Cursor, DeviceError> {
    let inbox = components.history.get_inbox();
    let cursor = cursor.unwrap_or(inbox.get_pruned_cursor());
    let is_known = inbox.contains(database, cursor)?;
    is_known.then_some(cursor).ok_or(DeviceError::UnknownCursor)
}

/// Sums the head of each own stream, and its two `get_seqs`.
fn sum_streams(
    components: &Components,
    get_seqs: impl Fn(&crate::delivery::outbox::OwnStream) -> [u64; 2],
) -> [u64; 3] {
    components
        .outbox
        .get_streams()
        .iter()
        .fold([0; 3], |sums, stream| {
            let head_seq = stream.get_head_seq(&components.history);
            let [first, second] = get_seqs(stream).map(|seq| seq.min(head_seq));
            [sums[0] + head_seq, sums[1] + first, sums[2] + second]
        })
}

fn build_member_status(
    device_id: DeviceId,
    member: &Member,
    components: &Components,
    holders: &Holders,
    clock: Clock,
) -> MemberStatus {
    let (history, is_own) = (
        &components.history,
        device_id == components.identities.get_current_id(),
    );
    let [head_count, uploaded_count, delivered_count] = sum_streams(components, |stream| {
        let acknowledged_seq = history
            .get_watermarks(stream.get_branch_id(), device_id)
            .acknowledged;
        if is_own {
            [u64::MAX; 2]
        } else {
            [
                stream.get_uploaded_seq(device_id, history),
                acknowledged_seq,
            ]
        }
    });
    let copy_refusal = components
        .outbox
        .get_stored_refusal(device_id)
        .filter(|_| uploaded_count < head_count);
    MemberStatus {
        device_id,
        name: member.public_identity.name.clone(),
        may_change_roster: member.may_change_roster,
        previous_id: member.previous_id,
        queued_count: head_count - uploaded_count,
        sent_count: uploaded_count - delivered_count,
        delivered_count,
        unacknowledged_count: if is_own {
            0
        } else {
            holders.count_unreceived(history, device_id)
        },
        has_deferred_history: (components.outbox).has_deferred_history(device_id, history),
        last_seen: components.peers.find_last_seen(device_id, clock),
        refusal: copy_refusal
            .or(components.transfers.get_refusal(device_id))
            .or(components.exchange.get_refusal(device_id)),
    }
}
