//! The app's roster changes, from their request to their result.
//!
//! A change is checked after a fresh drain, and again after each slot that it loses. It is rejected
//! only once no claim of it can still win, and no copy of this storage can make it:
//!
//! - A [`Fence`] precedes each rejection, and each claim that a clone may judge differently.
//! - A device *revokes* the change in the log if it has taken a new ID since the request, or if an earlier process has
//!   requested it. That process may still run on another copy, and would make the change under a new ID.
//! - Any other rejection first wins the change's [`Decision`], and so does each claim under a new ID.

mod decision;
mod fence;
mod reports;

use std::collections::VecDeque;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;

use self::decision::{Decision, DecisionClaim};
use self::fence::{Fence, FencedStep};
pub(crate) use self::reports::UnreportedRejections;
pub use self::reports::{RejectedChange, RequestedChange};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::error::Rejection;
use crate::base::identity::{DeviceId, PublicIdentity};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::storage::StorageResult;
use crate::mailbox::reader::Reader;
use crate::message::{DeletionDigest, ReservationNote};
use crate::roster::membership::get_slot_value;
use crate::roster::{
    Change, ChangeId, GroupId, LogPosition, Roster, Slot, open_reservation_note, seal_reservation,
};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Most results that stay readable.
const MAX_FINISHED_COUNT: usize = 64;

/// How far a roster change has come.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ChangeState {
    /// It is stored, and continues whenever the device is connected.
    Pending,
    /// It is in the log, the old mailboxes are sealed, and every member's new one has this device's
    /// heads.
    Committed,
    /// It was not made, and never will be.
    Rejected(Rejection),
}

pub(crate) type ChangeResult = Result<(), Rejection>;

#[derive(Default)]
pub(crate) struct Changes {
    stored: Cached<StoredChanges>,
    /// The result of the first queued change, until no copy of this storage can make it.
    unconfirmed_rejection: Cached<Option<(ChangeId, Rejection)>>,
    fence: Fence,
    decision: DecisionClaim,
    unreported: Cached<UnreportedRejections>,
    check: Option<Check>,
    /// The changes that were queued when this process opened the storage.
    inherited_ids: Vec<ChangeId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredChanges {
    queued: VecDeque<QueuedChange>,
    /// They are in the log, or need no entry, and wait for the epoch's statuses.
    logged: Vec<ChangeId>,
    finished: VecDeque<(ChangeId, ChangeResult)>,
    finished_count: u64,
    /// The leading queued changes that come from a version 1 roster.
    imported_count: usize,
}

#[derive(Serialize, Deserialize)]
struct QueuedChange {
    id: ChangeId,
    change: Change,
    is_forced: bool,
    /// The ID that this device had at the request.
    own_id: DeviceId,
    /// It may come from a backup, whose original has rejected it.
    is_stale: bool,
    /// The slot that it has claimed or is about to claim, with an unknown outcome.
    claimed: Option<LogPosition>,
}

/// This process's check of the first queued change, for one slot.
struct Check {
    subject: (ChangeId, LogPosition),
    link_code: LinkCodeCheck,
}

enum LinkCodeCheck {
    Unchecked,
    Open(Requests),
    /// The claim that revokes a note whose digests differ from the current ones.
    Revoking(Requests),
    Done(ChangeResult),
}

/// What the first queued change needs next.
pub(crate) enum ChangeAction {
    Wait,
    Drain,
    Claim(ChangeId, Change),
}

/// What guards an unforced change, as of a fresh drain.
pub(crate) struct CustodyFacts {
    /// `None` while the records in flight may still close the gaps.
    pub completeness: Option<ChangeResult>,
    /// The blobs that the group could lose with the device that is to leave or be removed.
    pub exclusive_count: u64,
    /// This device's deletions, if [`Changes::is_reservation_due`] and no records in flight may add to them.
    pub deletion_digests: Option<Vec<DeletionDigest>>,
    /// Otherwise the relay may have lost the next entry, and a claim would fork the log.
    pub is_epoch_proven: bool,
}

impl Changes {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.unconfirmed_rejection.transfer_state(
            database,
            Singleton::UnconfirmedRejection,
            direction,
        )?;
        self.unreported
            .transfer_state(database, Singleton::UnreportedRejections, direction)?;
        self.stored
            .transfer_state(database, Singleton::Changes, direction)
    }

    pub fn push(
        &mut self,
        change: Change,
        is_forced: bool,
        own_id: DeviceId,
        context: &mut Context,
    ) -> ChangeId {
        let id = ChangeId(context.rng.random());
        self.stored.queued.push_back(QueuedChange {
            id,
            change,
            is_forced,
            own_id,
            is_stale: false,
            claimed: None,
        });
        id
    }

    /// Queues the differences between this device's version 1 roster and the first epoch.
    pub fn push_imported(&mut self, changes: Vec<Change>, own_id: DeviceId, context: &mut Context) {
        self.stored.imported_count = changes.len();
        for change in changes {
            self.push(change, true, own_id, context);
        }
        let stored = &mut *self.stored;
        stored.queued.rotate_right(stored.imported_count);
    }

    pub fn record_inherited(&mut self) {
        let requested = self.stored.queued.iter().skip(self.stored.imported_count);
        self.inherited_ids = requested.map(|queued| queued.id).collect();
    }

    /// This storage has turned out to be a copy.
    pub fn mark_inherited_stale(&mut self) {
        for queued in &mut self.stored.queued {
            queued.is_stale |= self.inherited_ids.contains(&queued.id);
        }
    }

    /// Returns whether the roster may still have a device that this one had removed in version 1.
    pub fn has_imported(&self) -> bool {
        self.stored.imported_count > 0
    }

    pub fn get_state(&self, id: ChangeId) -> Option<ChangeState> {
        let stored = &*self.stored;
        if stored.logged.contains(&id) || stored.queued.iter().any(|queued| queued.id == id) {
            return Some(ChangeState::Pending);
        }
        let (_, result) = stored.finished.iter().find(|finished| finished.0 == id)?;
        Some(match result {
            Ok(()) => ChangeState::Committed,
            Err(rejection) => ChangeState::Rejected(rejection.clone()),
        })
    }

    pub fn has_queued(&self) -> bool {
        !self.stored.queued.is_empty()
    }

    pub fn iterate_queued_additions(&self) -> impl Iterator<Item = DeviceId> {
        let queued = self.stored.queued.iter();
        queued.filter_map(|queued| match &queued.change {
            Change::Add {
                public_identity, ..
            } => Some(public_identity.derive_device_id()),
            _ => None,
        })
    }

    pub fn has_queued_removal(&self, device_id: DeviceId) -> bool {
        let mut changes = self.stored.queued.iter().map(|queued| &queued.change);
        changes.any(|change| matches!(change, Change::Remove(target) if *target == device_id))
    }

    pub fn has_forced_removal(&self, device_id: DeviceId) -> bool {
        self.stored.queued.iter().any(|queued| {
            queued.is_forced
                && matches!(queued.change, Change::Remove(target) if target == device_id)
        })
    }

    /// Returns whether an unforced `Leave` has passed its check and may still win the next slot of `roster`.
    /// No claim can be withdrawn, so nothing may invalidate that check.
    pub fn has_undecided_leave(&self, roster: &Roster) -> bool {
        self.stored.queued.iter().any(|queued| {
            matches!(queued.change, Change::Leave)
                && !queued.is_forced
                && queued.claimed.is_some()
                && queued.claimed == roster.get_position()
        })
    }

    /// Returns the device that the first queued change removes, unless that is this one.
    pub fn get_removal_target(&self) -> Option<DeviceId> {
        match self.stored.queued.front()?.change {
            Change::Remove(target) => Some(target),
            _ => None,
        }
    }

    /// Returns whether the first queued change is a forced removal that the app has requested. No cell of
    /// the mailbox can change its result.
    pub fn is_forced_removal_next(&self) -> bool {
        let is_forced_removal =
            |queued: &QueuedChange| queued.is_forced && matches!(queued.change, Change::Remove(_));
        !self.has_imported() && self.stored.queued.front().is_some_and(is_forced_removal)
    }

    /// Returns whether the first queued change is an addition whose reservation this process has yet to check.
    pub fn is_reservation_due(&self) -> bool {
        let is_addition = |queued: &QueuedChange| matches!(queued.change, Change::Add { .. });
        self.stored.queued.front().is_some_and(is_addition)
            && (self.check.as_ref()).is_some_and(|check| {
                matches!(
                    check.link_code,
                    LinkCodeCheck::Unchecked | LinkCodeCheck::Open(_)
                )
            })
    }

    pub fn is_unforced_leave_next(&self) -> bool {
        (self.stored.queued.front())
            .is_some_and(|queued| !queued.is_forced && matches!(queued.change, Change::Leave))
    }

    pub fn count_pending(&self) -> usize {
        self.stored.queued.len() + self.stored.logged.len()
    }

    pub fn count_finished(&self) -> u64 {
        self.stored.finished_count
    }

    /// Iterates over the results that followed the first `finished_count`.
    pub fn iterate_results(
        &self,
        finished_count: u64,
    ) -> impl Iterator<Item = &(ChangeId, ChangeResult)> {
        let new_count = self.stored.finished_count.saturating_sub(finished_count) as usize;
        let finished = &self.stored.finished;
        finished
            .iter()
            .skip(finished.len().saturating_sub(new_count))
    }

    /// Records that the log has an entry with `id`, whichever process or copy has claimed it.
    pub fn record_entry(&mut self, id: ChangeId) {
        if let Some(index) = self.stored.queued.iter().position(|queued| queued.id == id) {
            self.remove_queued(index);
            self.stored.logged.push(id);
        }
        let is_revoked = |queued: &QueuedChange| derive_revocation_id(queued.id) == id;
        if let Some(index) = self.stored.queued.iter().position(is_revoked) {
            let rejection = self.get_unconfirmed_rejection(self.stored.queued[index].id);
            self.finish_queued(index, Err(rejection.unwrap_or(Rejection::Restored)));
        }
    }

    pub fn commit_logged(&mut self) {
        if !self.stored.logged.is_empty() {
            for id in std::mem::take(&mut self.stored.logged) {
                self.finish(id, Ok(()));
            }
        }
    }

    /// Ends all changes of a device that is no member any more.
    pub fn finish_all(&mut self) {
        self.commit_logged();
        while self.has_queued() {
            let is_leave = matches!(self.stored.queued[0].change, Change::Leave);
            self.finish_queued(0, is_leave.then_some(()).ok_or(Rejection::Removed));
        }
    }

    /// Advances the first queued change. No claim is open. The mailbox is drained, or its tokens are checked
    /// while [`Self::is_forced_removal_next`].
    pub fn drive(
        &mut self,
        own_id: DeviceId,
        facts: &CustodyFacts,
        roster: &Roster,
        reader: &mut Reader,
        context: &mut Context,
    ) -> ChangeAction {
        // A later change starts with a drain, so `facts` only ever decide the first.
        while let (Some(queued), Some(position)) =
            (self.stored.queued.front(), roster.get_position())
        {
            let subject = (queued.id, position);
            if let Some(mut rejection) = self.get_unconfirmed_rejection(queued.id) {
                let has_new_id = queued.own_id != own_id;
                if matches!(queued.change, Change::Leave) {
                    // No copy makes the departure of an earlier ID.
                    if has_new_id {
                        rejection = Rejection::Restored;
                    }
                } else {
                    let is_inherited = self.inherited_ids.contains(&queued.id);
                    let winner = match has_new_id || facts.is_epoch_proven && is_inherited {
                        true => Some(Decision::Accepted),
                        false => {
                            (self.decision).poll_winner(queued.id, Decision::Rejected, context)
                        }
                    };
                    match winner {
                        None => break,
                        Some(Decision::Accepted) => {
                            let id = derive_revocation_id(queued.id);
                            return ChangeAction::Claim(id, Change::Empty);
                        }
                        Some(Decision::Rejected) => {}
                    }
                }
                if let Some(action) = self.fence.drive(subject, FencedStep::Rejection, reader) {
                    return action;
                }
                self.finish_queued(0, Err(rejection));
                continue;
            }
            let Some(check) = self.check.as_mut().filter(|check| check.subject == subject) else {
                let link_code = LinkCodeCheck::Unchecked;
                self.check = Some(Check { subject, link_code });
                return ChangeAction::Drain;
            };
            let member_count = roster.iterate_members().count();
            let is_redundant = match &queued.change {
                Change::Add {
                    public_identity,
                    may_change_roster,
                } => roster.iterate_members().any(|(_, member)| {
                    member.public_identity == *public_identity
                        && member.may_change_roster == *may_change_roster
                }),
                Change::Remove(target) => !roster.is_member(*target),
                _ => false,
            };
            if is_redundant {
                self.record_entry(subject.0);
                continue;
            }
            let may_change_roster = (roster.get_listing(own_id))
                .is_some_and(|listing| listing.member.may_change_roster);
            let mut verdict = match &queued.change {
                _ if queued.is_stale => Some(Err(Rejection::Restored)),
                Change::Add {
                    public_identity, ..
                } if roster.is_member(public_identity.derive_device_id()) => {
                    Some(Err(Rejection::RightMismatch))
                }
                Change::Add {
                    public_identity, ..
                } if roster
                    .get_listing(public_identity.derive_device_id())
                    .is_some() =>
                {
                    Some(Err(Rejection::DeviceWasRemoved))
                }
                Change::Add { .. } if member_count >= MAX_GROUP_DEVICES => {
                    Some(Err(Rejection::GroupFull))
                }
                Change::Add {
                    public_identity, ..
                } => {
                    let ids = (roster.get_group_id(), queued.id);
                    (check.link_code).poll(
                        public_identity,
                        ids,
                        facts.deletion_digests.as_deref(),
                        context,
                    )
                }
                Change::Remove(target) if *target == own_id => Some(Err(Rejection::Removed)),
                // A restricted copy has requested it in a full group, and has then joined beside its original.
                Change::Remove(_) if !may_change_roster => Some(Err(Rejection::Restored)),
                Change::Remove(_) if !queued.is_forced && facts.completeness != Some(Ok(())) => {
                    facts.completeness.clone()
                }
                Change::Leave if queued.own_id != own_id => Some(Err(Rejection::Restored)),
                Change::Leave if member_count == 1 => Some(Err(Rejection::LastMember)),
                Change::Leave | Change::Remove(_)
                    if !queued.is_forced && facts.exclusive_count > 0 =>
                {
                    let blob_count = facts.exclusive_count;
                    Some(Err(Rejection::ExclusiveBlobs { blob_count }))
                }
                _ => Some(Ok(())),
            };
            if verdict == Some(Ok(())) && queued.own_id != own_id {
                let winner = (self.decision).poll_winner(queued.id, Decision::Accepted, context);
                verdict = winner.map(|winner| match winner {
                    Decision::Accepted => Ok(()),
                    Decision::Rejected => Err(Rejection::Restored),
                });
            }
            match verdict {
                None => break,
                Some(Ok(())) => {
                    let change = queued.change.clone();
                    // The roster alone decides the other changes, and so for all clones alike.
                    let needs_fence = !queued.is_forced && !matches!(change, Change::Add { .. });
                    if queued.claimed != Some(position) {
                        self.stored.queued[0].claimed = Some(position);
                    }
                    if needs_fence
                        && let Some(action) = self.fence.drive(subject, FencedStep::Claim, reader)
                    {
                        return action;
                    }
                    return ChangeAction::Claim(subject.0, change);
                }
                // An earlier claim may still win, unless another value fills its slot.
                Some(Err(_)) if queued.claimed == Some(position) => {
                    return ChangeAction::Claim(ChangeId(context.rng.random()), Change::Empty);
                }
                Some(Err(rejection)) => *self.unconfirmed_rejection = Some((subject.0, rejection)),
            }
        }
        ChangeAction::Wait
    }

    fn get_unconfirmed_rejection(&self, id: ChangeId) -> Option<Rejection> {
        let (rejected_id, rejection) = self.unconfirmed_rejection.as_ref()?;
        (*rejected_id == id).then(|| rejection.clone())
    }

    fn remove_queued(&mut self, index: usize) -> Option<QueuedChange> {
        let stored = &mut *self.stored;
        stored.imported_count -= usize::from(index < stored.imported_count);
        let removed = stored.queued.remove(index)?;
        self.unconfirmed_rejection
            .take_if(|(id, _)| *id == removed.id);
        Some(removed)
    }

    fn finish_queued(&mut self, index: usize, result: ChangeResult) {
        if let Some(queued) = self.remove_queued(index) {
            if let Err(rejection) = &result {
                self.record_rejection(&queued, rejection.clone());
            }
            self.finish(queued.id, result);
        }
    }

    fn finish(&mut self, id: ChangeId, result: ChangeResult) {
        let stored = &mut *self.stored;
        if stored.finished.len() == MAX_FINISHED_COUNT {
            stored.finished.pop_front();
        }
        stored.finished.push_back((id, result));
        stored.finished_count += 1;
    }
}

/// Returns the ID of the `Empty` entry that rejects the change `id` in every storage that has it.
fn derive_revocation_id(id: ChangeId) -> ChangeId {
    ChangeId(derive_bytes("revoked change", &[&id.0]))
}

impl LinkCodeCheck {
    /// Reserves the code for this group, and requires that no member has welcomed its device before. The
    /// reservation tells that device which deletions to await, if this one goes offline before it has pushed them.
    /// Only the first claim is stored, so its note is revoked before the entry if it differs from `digests`.
    fn poll(
        &mut self,
        public_identity: &PublicIdentity,
        ids @ (group_id, change_id): (GroupId, ChangeId),
        digests: Option<&[DeletionDigest]>,
        context: &mut Context,
    ) -> Option<ChangeResult> {
        let slot = Slot::for_reservation(public_identity);
        if let Self::Unchecked = self {
            let note = ReservationNote::new(digests);
            let claim = WriteOperation::ClaimSlot(seal_reservation(public_identity, ids, &note));
            let mut requests = Requests::new(&slot.get_address(), claim);
            requests.push(
                &Slot::for_welcome(public_identity).get_address(),
                WriteOperation::ReadSlot,
            );
            *self = Self::Open(requests);
        }
        if let Self::Open(requests) = self {
            let mut values = requests.poll(context)?.into_iter().map(get_slot_value);
            let reservation = values.next().flatten();
            let owner_id = reservation.as_ref().and_then(|value| slot.open(value));
            let is_unused = owner_id == Some(group_id) && values.all(|value| value.is_none());
            let is_stale = reservation
                .and_then(|value| open_reservation_note(&value, public_identity, change_id))
                .and_then(ReservationNote::into_digests)
                .is_some_and(|noted_digests| Some(&*noted_digests) != digests);
            *self = if !is_unused {
                Self::Done(Err(Rejection::LinkCodeUsed))
            } else if is_stale {
                let slot = Slot::for_reservation_note(public_identity, change_id);
                let claim = WriteOperation::ClaimSlot(slot.seal(&()));
                Self::Revoking(Requests::new(&slot.get_address(), claim))
            } else {
                Self::Done(Ok(()))
            };
        }
        if let Self::Revoking(requests) = self {
            requests.poll(context)?;
            *self = Self::Done(Ok(()));
        }
        match self {
            Self::Done(result) => Some(result.clone()),
            _ => None,
        }
    }
}
