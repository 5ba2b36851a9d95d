//! The one sequence of rosters, the changes that apps have requested, and the leak check.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_sync::{ChangeId, DeviceId, Rejection};
use sorrel_wire::MailboxId;

use super::{BlobId, DeviceHandle, Identity, Oracle, Violation};

/// A change that an app has asked for. A device leaves by naming itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RosterRequest {
    Add { may_change_roster: bool },
    Remove { is_forced: bool },
}

/// What a process shows after a commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EpochView {
    pub device_id: DeviceId,
    pub epoch: Option<u64>,
}

/// The members of an epoch, with their mailboxes.
pub(super) type Roster = BTreeMap<DeviceId, MailboxId>;

#[derive(Default)]
pub(super) struct RosterLog {
    /// Each epoch as the first device to reach it showed it.
    pub rosters: BTreeMap<u64, Roster>,
    requests: Vec<Request>,
    removals: BTreeMap<DeviceId, Removal>,
    /// The newest epoch whose change an app was told is committed.
    pub completed_epoch: u64,
    /// Two devices have shown different rosters for one epoch, after the relay had lost its slots.
    pub is_forked: bool,
}

#[derive(Clone, Copy)]
struct Request {
    change_id: ChangeId,
    kind: RosterRequest,
    target_id: DeviceId,
    author_id: DeviceId,
    time: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Removal {
    pub is_forced: bool,
    /// No installation of the device was running.
    pub was_abandoned: bool,
    /// The first epoch without it. A device that leaves finishes before any member shows that epoch.
    pub epoch: Option<u64>,
    returned_at: Option<Duration>,
}

impl Removal {
    pub fn returned_before(&self, time: Duration) -> bool {
        (self.returned_at).is_some_and(|returned_at| returned_at < time)
    }
}

impl RosterLog {
    pub fn list_members(&self, epoch: u64) -> Vec<DeviceId> {
        let roster = self.rosters.get(&epoch).into_iter();
        roster.flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn get_removal(&self, device_id: DeviceId) -> Option<Removal> {
        self.removals.get(&device_id).copied()
    }

    pub fn has_removal_request(&self, device_id: DeviceId) -> bool {
        let mut requests = self.iterate_requests(device_id, false);
        requests.next().is_some()
    }

    /// Returns whether another member had requested the removal of `device_id` by `time`.
    pub fn is_removal_requested_by_peer(&self, device_id: DeviceId, time: Duration) -> bool {
        let mut requests = self.iterate_requests(device_id, false);
        requests.any(|request| request.author_id != device_id && request.time <= time)
    }

    pub fn find_first_epoch(&self, device_id: DeviceId) -> Option<u64> {
        let mut rosters = self.rosters.iter();
        let (epoch, _) = rosters.find(|(_, roster)| roster.contains_key(&device_id))?;
        Some(*epoch)
    }

    fn iterate_requests(
        &self,
        target_id: DeviceId,
        is_addition: bool,
    ) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(move |request| {
            request.target_id == target_id
                && matches!(request.kind, RosterRequest::Add { .. }) == is_addition
        })
    }
}

impl Oracle {
    pub fn get_epoch(&self, device: DeviceHandle) -> Option<u64> {
        self.installations[device.0].epoch
    }

    pub fn count_epochs(&self) -> usize {
        self.log.rosters.len()
    }

    pub fn is_forked(&self) -> bool {
        self.log.is_forked
    }

    /// A fork needs two rosters for one epoch, or with `has_slot_conflict` a slot that has had two values:
    /// the author of one may be gone before it has shown its roster.
    pub fn check_fork(
        &mut self,
        device: DeviceHandle,
        has_slot_conflict: bool,
    ) -> Result<(), Violation> {
        self.log.is_forked |= has_slot_conflict;
        (self.log.is_forked.then_some(())).ok_or(Violation::FalseFork { device })
    }

    /// Returns the members of the epoch of `device`.
    pub fn list_roster(&self, device: DeviceHandle) -> Vec<DeviceId> {
        let epoch = self.get_epoch(device);
        epoch.map_or_else(Vec::new, |epoch| self.log.list_members(epoch))
    }

    /// Returns whether `device` has joined, and no device has yet shown its removal.
    pub fn is_member(&self, device: DeviceHandle) -> bool {
        self.get_epoch(device).is_some()
            && self.log.get_removal(self.get_device_id(device)).is_none()
    }

    /// Returns whether the addition of `device`, or of its original, allowed roster changes.
    pub fn may_change_roster(&self, device: DeviceHandle) -> bool {
        let restricted_addition = RosterRequest::Add {
            may_change_roster: false,
        };
        let mut requests = (self.log).iterate_requests(self.list_device_ids(device)[0], true);
        requests.all(|request| request.kind != restricted_addition)
    }

    /// Records a change that `device` has accepted.
    pub fn check_request(
        &mut self,
        device: DeviceHandle,
        change_id: ChangeId,
        (kind, target_id): (RosterRequest, DeviceId),
    ) -> Result<(), Violation> {
        let author_id = self.get_device_id(device);
        // A copy that has not joined still acts as its original, which may remove itself.
        let mut own_ids = self.list_device_ids(device).iter().copied();
        let joined_id = own_ids.rfind(|id| self.log.find_first_epoch(*id).is_some());
        let is_own_id = target_id == author_id
            || joined_id == Some(target_id) && matches!(kind, RosterRequest::Remove { .. });
        if !is_own_id && !self.may_change_roster(device) {
            return Err(Violation::UnpermittedChange { device });
        }
        if let RosterRequest::Add { .. } = kind {
            self.record_addition(device, target_id);
        }
        self.log.requests.push(Request {
            change_id,
            kind,
            target_id,
            author_id,
            time: self.now,
        });
        let changes = &mut self.installations[device.0].app.changes;
        changes.insert(change_id, None);
        Ok(())
    }

    /// A committed change is in the log, and a rejected one is not.
    pub fn check_change_result(
        &mut self,
        device: DeviceHandle,
        change_id: ChangeId,
        result: Result<(), Rejection>,
    ) -> Result<(), Violation> {
        let is_committed = result.is_ok();
        match self.installations[device.0].app.changes.get_mut(&change_id) {
            Some(known_result @ None) => *known_result = Some(result),
            _ => return Ok(()),
        }
        let own_ids = self.list_device_ids(device);
        let request = *(self.log.requests.iter())
            .rfind(|request| request.change_id == change_id && own_ids.contains(&request.author_id))
            .expect("the app has requested the change");
        let (target_id, author_id) = (request.target_id, request.author_id);
        let is_addition = matches!(request.kind, RosterRequest::Add { .. });
        if is_committed && target_id == author_id {
            self.record_removal(target_id, None);
        }
        let removal = self.log.get_removal(target_id);
        let (is_applied, epoch) = match is_addition {
            true => {
                let epoch = self.log.find_first_epoch(target_id);
                (epoch.is_some(), epoch)
            }
            false => (removal.is_some(), removal.and_then(|removal| removal.epoch)),
        };
        // Another request, or the same one on a copy, may have had the effect.
        let is_only_request = self.log.iterate_requests(target_id, is_addition).count() == 1
            && !self.has_copies(author_id);
        if is_applied != is_committed && (is_committed || is_only_request) && !self.log.is_forked {
            return Err(Violation::WrongChangeResult {
                device,
                target_id,
                is_committed,
            });
        }
        if is_committed {
            self.log.completed_epoch = self.log.completed_epoch.max(epoch.unwrap_or(0));
            if let Some(removal) = self
                .log
                .removals
                .get_mut(&target_id)
                .filter(|_| !is_addition)
            {
                removal.returned_at.get_or_insert(self.now);
            }
        }
        Ok(())
    }

    /// Records whether `device` is in a call that removes its own ID by force.
    pub fn set_removing_own_id(&mut self, device: DeviceHandle, is_removing_own_id: bool) {
        self.installations[device.0].is_removing_own_id = is_removing_own_id;
    }

    /// Requires that `view`, which `device` has just committed, agrees with every other device.
    /// `mailbox_id` is its own. It derives from the epoch's secret, so it identifies the entry.
    pub fn check_epoch(
        &mut self,
        device: DeviceHandle,
        view: EpochView,
        mailbox_id: Option<MailboxId>,
    ) -> Result<(), Violation> {
        let previous_id = self.get_device_id(device);
        if view.device_id != previous_id {
            // A browser cannot rule a restore out, so it obeys the forced removal of its own ID.
            let installation = &self.installations[device.0];
            let is_requested =
                installation.is_removing_own_id && installation.disk.is_instance_id_volatile();
            if !self.has_copies(previous_id) && !is_requested {
                return Err(Violation::FalseCopy { device });
            }
            // Its reports so far could not wait for the original, which now becomes another member.
            for blob in self.iterate_blobs() {
                self.is_seen_or_lost(device, blob);
            }
            self.record_device_id(device, view.device_id);
            self.inherit_departures(device, previous_id);
        }
        self.installations[device.0].epoch = view.epoch;
        let Some(epoch) = view.epoch else {
            return Ok(());
        };
        let identity = self.get_identity_mut(view.device_id);
        identity.installations.insert(device, Some(epoch));
        let is_known = (self.log.rosters.get(&epoch)).is_some_and(|roster| {
            mailbox_id.is_none_or(|mailbox_id| roster.values().any(|id| *id == mailbox_id))
        });
        match is_known {
            true => Ok(()),
            false => self.check_rosters(device),
        }
    }

    /// Requires that the author of `blob` had not yet seen the removal of `recipient_id`, which has
    /// read the blob or has been sent a cell of it.
    pub(super) fn check_leak(&self, recipient_id: DeviceId, blob: BlobId) -> Result<(), Violation> {
        let removal_epoch = (self.log.get_removal(recipient_id)).and_then(|removal| removal.epoch);
        match removal_epoch.is_some_and(|epoch| epoch <= self.blobs[blob.0].queued_epoch) {
            true if !self.log.is_forked => Err(Violation::Leak { recipient_id, blob }),
            _ => Ok(()),
        }
    }

    /// Lists the devices that have requested the removal of `device_id` by `time`, without a rejection.
    pub(super) fn list_remover_ids(&self, device_id: DeviceId, time: Duration) -> Vec<DeviceId> {
        let requests = self.log.iterate_requests(device_id, false);
        let requests =
            requests.filter(|request| request.time <= time && !self.is_rejected(request));
        requests.map(|request| request.author_id).collect()
    }

    /// Returns whether an app has requested the forced removal of `device_id`, without a rejection.
    pub(super) fn has_forced_removal_request(&self, device_id: DeviceId) -> bool {
        (self.log.iterate_requests(device_id, false)).any(|request| {
            !self.is_rejected(request) && request.kind == RosterRequest::Remove { is_forced: true }
        })
    }

    /// Returns whether the removal of `device` is undecided on an installation that can have claimed the next slot.
    pub fn has_unrejected_removal(&self, device: DeviceHandle) -> bool {
        (self.log.iterate_requests(self.get_device_id(device), false)).any(|request| {
            self.installations.iter().any(|installation| {
                installation.epoch >= self.get_epoch(device)
                    && matches!(installation.app.changes.get(&request.change_id), Some(None))
            })
        })
    }

    /// Returns whether every app that has `request` was told that it is rejected. Unless the relay has lost data,
    /// one suffices, apart from a copy that rejects the departure of its new ID.
    fn is_rejected(&self, request: &Request) -> bool {
        let apps = self
            .installations
            .iter()
            .map(|installation| &installation.app);
        let results = apps.filter_map(|app| app.changes.get(&request.change_id));
        let is_final = |result: &Option<Result<(), Rejection>>| match result {
            Some(Err(Rejection::Restored)) => request.author_id != request.target_id,
            Some(Err(Rejection::Removed)) => false,
            result => matches!(result, Some(Err(_))),
        };
        let is_intact = !self.has_had_wipe && !self.has_recent_relay_loss;
        is_intact && results.clone().any(is_final)
            || results
                .into_iter()
                .all(|result| matches!(result, Some(Err(_))))
    }

    /// A pending departure of a copy applies to its new ID.
    fn inherit_departures(&mut self, device: DeviceHandle, previous_id: DeviceId) {
        let (device_id, changes) = (self.get_device_id(device), &self.get_app(device).changes);
        let departures: Vec<Request> = (self.log.iterate_requests(previous_id, false))
            .filter(|request| request.author_id == previous_id)
            .filter(|request| changes.get(&request.change_id) == Some(&None))
            .map(|&request| Request {
                target_id: device_id,
                author_id: device_id,
                ..request
            })
            .collect();
        self.log.requests.extend(departures);
    }

    /// Compares each epoch that `device` knows with the log, and appends the new ones.
    fn check_rosters(&mut self, device: DeviceHandle) -> Result<(), Violation> {
        let mailboxes = self.inspect(device).list_mailbox_ids();
        let mut rosters: BTreeMap<u64, Roster> = BTreeMap::new();
        for (epoch, owner_id, mailbox_id) in mailboxes.expect("the disk is intact") {
            self.cells.add_mailbox(mailbox_id, owner_id, epoch);
            let roster = rosters.entry(epoch).or_default();
            roster.insert(owner_id, mailbox_id);
            if !self.identities.contains_key(&owner_id) {
                self.record_copy_id(device, owner_id);
            }
        }
        for (epoch, roster) in rosters {
            match self.log.rosters.get(&epoch) {
                None => self.check_new_roster(epoch, roster)?,
                Some(known_roster) if *known_roster == roster => {}
                Some(_) if self.has_recent_relay_loss || self.has_had_wipe => {
                    self.log.is_forked = true
                }
                Some(_) => return Err(Violation::RosterFork { device, epoch }),
            }
        }
        Ok(())
    }

    /// Registers the new ID of a copy, which `observer` shows before the copy does.
    fn record_copy_id(&mut self, observer: DeviceHandle, device_id: DeviceId) {
        let status = self.inspect(observer).get_status();
        let mut members = status.expect("the disk is intact").members.into_iter();
        let previous_id = (members.find(|member| member.device_id == device_id))
            .and_then(|member| self.identities.get(&member.previous_id?));
        let origin_id = previous_id.map_or(device_id, |identity| identity.origin_id);
        self.identities.insert(device_id, Identity::new(origin_id));
    }

    /// Requires a request for each difference from the previous roster.
    fn check_new_roster(&mut self, epoch: u64, roster: Roster) -> Result<(), Violation> {
        let previous_ids = (epoch.checked_sub(1)).map(|epoch| self.log.list_members(epoch));
        let previous_ids = previous_ids.filter(|ids| !ids.is_empty() && !self.log.is_forked);
        let member_ids: Vec<DeviceId> = roster.keys().copied().collect();
        self.log.rosters.insert(epoch, roster);
        let Some(previous_ids) = previous_ids else {
            return Ok(());
        };
        for &target_id in member_ids.iter().filter(|id| !previous_ids.contains(id)) {
            let mut requests = self.log.iterate_requests(target_id, true);
            let is_copy = self.identities[&target_id].origin_id != target_id;
            if self.log.get_removal(target_id).is_some()
                || !is_copy && requests.all(|request| self.is_rejected(request))
            {
                return Err(Violation::UnrequestedChange { target_id, epoch });
            }
        }
        for &target_id in previous_ids.iter().filter(|id| !member_ids.contains(id)) {
            self.check_removal(target_id, epoch)?;
            self.record_removal(target_id, Some(epoch));
        }
        Ok(())
    }

    /// A removal is forced, or is the target's own request, or its author has every blob that was
    /// sent before the request.
    fn check_removal(&mut self, target_id: DeviceId, epoch: u64) -> Result<(), Violation> {
        let mut result = Err(Violation::UnrequestedChange { target_id, epoch });
        let requests = self.log.iterate_requests(target_id, false);
        let requests: Vec<Request> = requests.filter(|r| !self.is_rejected(r)).copied().collect();
        for Request {
            change_id,
            kind,
            author_id,
            time,
            ..
        } in requests
        {
            if kind == (RosterRequest::Remove { is_forced: true })
                || author_id == target_id
                || self.has_unreported_relay_loss
            {
                return Ok(());
            }
            for device in self.iterate_installations() {
                if self.get_app(device).changes.contains_key(&change_id) {
                    let Some(blob) = self.find_missing_blob(device, time) else {
                        return Ok(());
                    };
                    result = Err(Violation::UnguardedRemoval {
                        device,
                        target_id,
                        blob,
                    });
                }
            }
        }
        result
    }

    fn record_removal(&mut self, device_id: DeviceId, epoch: Option<u64>) {
        let is_forced = self.has_forced_removal_request(device_id);
        if !is_forced && self.log.get_removal(device_id).is_none() {
            let mut rosters = self.log.rosters.values();
            let roster = rosters.rfind(|roster| roster.contains_key(&device_id));
            let member_ids = Vec::from_iter(roster.into_iter().flat_map(Roster::keys).copied());
            self.record_unforced_removal(device_id, &member_ids);
        }
        let new_removal = Removal {
            is_forced,
            was_abandoned: self.is_abandoned(device_id),
            epoch,
            returned_at: None,
        };
        let removal = self.log.removals.entry(device_id).or_insert(new_removal);
        removal.epoch = removal.epoch.or(epoch);
    }
}
